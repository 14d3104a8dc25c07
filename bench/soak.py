#!/usr/bin/env python3
"""Mixed updates, backups and switchovers on small disks. Fails unless memory and disk level off. Needs root.

A node that takes more memory than the manual allows is killed, as a machine of that size would kill it.
"""

import argparse
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import psycopg
import tools
from shards import Tideline, sql

NODES = ("n1", "n2", "n3")
WRITERS, DOCUMENTS_EACH, BALANCES = 4, 120, 100_000
LOG_BUFFER_MIB, QUERY_MEMORY_MIB, MAX_CONNECTIONS = 16, 64, 64
PARTS = 6  # Of the run, for each of which the peaks are kept.
LEVEL_PERCENT = 15  # By which the last part may exceed the first half.


class Soak:
    def __init__(self, args: argparse.Namespace, shard: Tideline) -> None:
        self.args, self.shard, self.began = args, shard, time.monotonic()
        self.bound_mib = tools.memory_bound_mib(
            args.cache_mb, LOG_BUFFER_MIB, QUERY_MEMORY_MIB, MAX_CONNECTIONS
        )
        self.ended = threading.Event()
        self.counts: Counter[str] = Counter()
        self.problems: set[str] = set()
        self.peaks = {what: {node: [0] * PARTS for node in NODES} for what in ("memory_mib", "disk_mib")}
        # Each document's last acknowledged body, and those in doubt since.
        self.digests = {key: {hashlib.md5().hexdigest()} for key in range(WRITERS * DOCUMENTS_EACH)}

    def every(self, seconds: float, step: Callable[[], object]) -> None:
        while not self.ended.wait(seconds):
            step()

    def watch(self) -> None:
        part = min(PARTS - 1, int((time.monotonic() - self.began) / self.args.seconds * PARTS))
        for node in NODES:
            pid = int((self.shard.dir / f"{node}.pid").read_text().split()[0])
            memory, disk = (
                tools.resident_memory(pid) >> 20,
                shutil.disk_usage(self.args.dir / node).used >> 20,
            )
            for what, now in (("memory_mib", memory), ("disk_mib", disk)):
                self.peaks[what][node][part] = max(self.peaks[what][node][part], now)
            if memory == 0:
                self.problems.add(f"{node} has ended")
            elif memory > self.bound_mib:
                self.problems.add(f"{node} was killed for its memory")
                os.kill(pid, signal.SIGKILL)

    def on_primary(self, seconds: float, step: Callable[[psycopg.Connection[object]], None]) -> None:
        while not self.ended.wait(0.1):
            for node in NODES:
                conninfo = f"{self.shard.conninfo(node)} target_session_attrs=read-write"
                try:
                    with psycopg.connect(conninfo, autocommit=True) as session:
                        self.every(seconds, partial(step, session))
                except psycopg.Error as error:
                    if error.sqlstate:
                        self.counts[error.sqlstate] += 1
                    if (error.sqlstate or "").startswith(("53", "XX")):
                        self.problems.add(f"a write got {error.sqlstate}")

    def write_document(self, writer: int, session: psycopg.Connection[object]) -> None:
        key = writer * DOCUMENTS_EACH + random.randrange(DOCUMENTS_EACH)
        body = os.urandom(int(2 ** random.uniform(10, 20)))
        digest = hashlib.md5(body).hexdigest()
        self.digests[key].add(digest)
        session.execute("UPDATE documents SET body = %b WHERE id = %s", [body, key])
        self.digests[key] = {digest}
        self.counts["documents"] += 1

    def move_balances(self, session: psycopg.Connection[object]) -> None:
        first = random.randrange(BALANCES - 1000)
        move = "UPDATE balances SET amount = amount + id %% 2 * 2 - 1 WHERE id > %s AND id <= %s"
        session.execute(move, [first, first + 1000])
        self.counts["bulk updates"] += 1

    def command(self, *words: object, tries: int = 3) -> None:
        name = " ".join(map(str, words[:2]))
        try:
            self.shard.run(*words)
            self.counts[name] += 1
        except subprocess.CalledProcessError as error:
            if "has no primary now" in error.stderr and tries > 1:  # It met a switchover.
                self.counts["commands repeated"] += 1
                time.sleep(1)
                self.command(*words, tries=tries - 1)
            else:
                self.problems.add(f"{name}: {error.stderr.strip()}")

    def back_up(self) -> None:
        self.command("backup", "create")
        self.command("backup", "expire", "--keep", 2, "--grace", "0s")

    def report(self) -> None:
        seconds = round(time.monotonic() - self.began)
        figures = {"seconds": seconds, "bound_mib": self.bound_mib, **self.peaks, **self.counts}
        print(json.dumps(figures | {"problems": sorted(self.problems)}), flush=True)

    def run(self) -> None:
        pause = WRITERS / self.args.rate
        jobs = [partial(self.on_primary, pause, partial(self.write_document, n)) for n in range(WRITERS)]
        jobs += [
            partial(self.on_primary, 0.2, self.move_balances),
            partial(self.every, 0.05, self.watch),
            partial(self.every, 20, partial(self.command, "switchover")),
            partial(self.every, 45, self.back_up),
            partial(self.every, 60, self.report),
        ]
        with ThreadPoolExecutor(len(jobs)) as pool:
            running = [pool.submit(job) for job in jobs]
            try:
                time.sleep(self.args.seconds)
            finally:
                self.ended.set()
        self.problems.update(repr(job.exception()) for job in running if job.exception())

    def check(self) -> None:
        for what, nodes in self.peaks.items():
            for node, peaks in nodes.items():
                if peaks[-1] * 100 > max(peaks[: PARTS // 2]) * (100 + LEVEL_PERCENT):
                    self.problems.add(f"{what} of {node} still grows")
        rows = sql(self.shard.conninfo(), "SELECT id, md5(body) FROM documents") or ""
        stored = dict(row.split("|") for row in rows.splitlines())
        if any(stored.get(str(key)) not in allowed for key, allowed in self.digests.items()):
            self.problems.add("a document is not as it was acknowledged")
        if sql(self.shard.conninfo(), "SELECT sum(amount) FROM balances") != "0":
            self.problems.add("the balances do not add up")
        self.command("compare")
        self.counts["log_mib"] = self.shard.log_position() >> 20


def fill(conninfo: str) -> None:
    for statement in (
        "CREATE TABLE documents (id int PRIMARY KEY, body bytea NOT NULL DEFAULT '')",
        "CREATE TABLE balances (id int PRIMARY KEY, amount bigint NOT NULL DEFAULT 0)",
        f"INSERT INTO documents SELECT generate_series(0, {WRITERS * DOCUMENTS_EACH - 1})",
        f"INSERT INTO balances SELECT generate_series(1, {BALANCES})",
    ):
        sql(conninfo, statement)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=1800)
    parser.add_argument("--rate", type=int, default=50, help="the most documents a second, of 1 KiB to 1 MiB")
    parser.add_argument("--disk-mb", type=int, default=512, help="each node's disk, which is in memory")
    parser.add_argument("--cache-mb", type=int, default=64)
    parser.add_argument("--port", type=int)
    args = parser.parse_args()
    tools.prepare_path()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        args.dir = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="soak-", dir=tools.SCRATCH)))
        args.port, args.standbys = args.port or tools.free_ports(), len(NODES) - 1
        args.set = [f"log_buffer={LOG_BUFFER_MIB}MiB", f"query_memory={QUERY_MEMORY_MIB}MiB"]
        args.set += [f"max_connections={MAX_CONNECTIONS}", "failover_timeout=30s"]
        for node in NODES:
            disk = args.dir / node
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={args.disk_mb}m", "tmpfs", disk], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", disk])
            args.set.append(f"{node}.data_dir={disk}/data")
        shard = Tideline(args)
        stack.callback(shard.down)
        shard.up(fill)
        soak = Soak(args, shard)
        try:
            soak.run()
            soak.check()
        except (subprocess.CalledProcessError, KeyboardInterrupt) as error:
            soak.problems.add(repr(error))
        soak.report()
        print(f"FAILED; the logs are in {tools.keep_logs(args.dir)}" if soak.problems else "passed")
        return 1 if soak.problems else 0


if __name__ == "__main__":
    sys.exit(main())
