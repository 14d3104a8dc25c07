#!/usr/bin/env python3
"""What a start, a failover and a rejoin read on a sparse shard of 2 TiB, and how long they take.

Real rows lie scattered among holes, and every page has a version. Each node takes a 500th of `--gib` on
disk, and 4 MiB for each run of rows. It needs the program `tree_ballast`, which is built on request.
With `--edits-gb` it needs `pages_edit_ballast` too, and twice that much more disk for each node.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import tools
from one_machine import events_in
from shards import Tideline, sql

ROWS_A_PAGE = 8
TOTAL = "SELECT count(*), sum(balance) FROM accounts"


def wait_until(holds: Callable[[], object], seconds: float = 600) -> None:
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            raise SystemExit("The shard is stuck.")
        time.sleep(0.05)


class Sparse(Tideline):
    def serving(self) -> dict[str, int]:
        command = ["tideline", "status", "--json", "--dir", str(self.dir)]
        nodes = json.loads(subprocess.run(command, capture_output=True).stdout)["nodes"]
        return {node["name"]: node["pid"] for node in nodes if node["state"] in ("primary", "standby")}

    def bytes_read(self) -> dict[tuple[str, int], int]:
        return {
            (name, pid): int(Path(f"/proc/{pid}/io").read_text().split("read_bytes:")[1].split()[0])
            for name, pid in self.serving().items()
        }

    @contextmanager
    def measuring(self, step: str, running: bool = True) -> Iterator[None]:
        before, began = self.bytes_read() if running else {}, time.time()
        yield
        seconds = round(time.time() - began, 1)
        read = {key[0]: (count - before.get(key, 0)) // 10**6 for key, count in self.bytes_read().items()}
        print(json.dumps({"step": step, "seconds": seconds, "read_mb": read}), flush=True)

    def run_on_each(self, program: str, *words: str) -> None:
        jobs = [subprocess.Popen([program, str(self.dir / name), *words]) for name in self.names()]
        if sum(job.wait() != 0 for job in jobs):
            raise SystemExit(f"{program} failed.")

    def make(self) -> None:
        args = self.args
        self.up(lambda _: None)
        sql(self.conninfo(), "CREATE TABLE accounts (id int PRIMARY KEY, balance int, holder text)")
        wait_until(lambda: all(sql(self.conninfo(name), TOTAL, check=False) for name in self.names()))
        for name in self.names():
            self.run("backup", "create", "--from", name, "--checkpoint-spread", "1ms")  # Writes every page.
        self.run("cluster", "down")
        sizes = [str(size) for size in (args.gib, args.pages, args.run)]
        self.run_on_each("tree_ballast", *sizes)
        self.run("cluster", "up")
        keys = f"generate_series(1, {args.pages * ROWS_A_PAGE}) n"
        sql(self.conninfo(), f"INSERT INTO accounts SELECT n, 100, repeat(md5(n::text), 29) FROM {keys}")
        self.run("cluster", "down")
        if args.edits_gb:
            self.run_on_each("pages_edit_ballast", str(args.edits_gb))

    def diverge_and_kill(self, name: str) -> None:
        """Its cache is too small for a batch job that no standby hears of, so it writes those pages."""
        others = self.serving()
        pid = others.pop(name)
        command = ["psql", "-XAtq", self.conninfo(name)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
            assert job.stdout
            print("BEGIN; SELECT 1;", file=job.stdin, flush=True)
            job.stdout.readline()
            try:
                for other in others.values():
                    os.kill(other, signal.SIGSTOP)
                print("UPDATE accounts SET balance = 0, holder = upper(holder);", file=job.stdin, flush=True)
                time.sleep(self.args.diverge_seconds)
                os.kill(pid, signal.SIGKILL)
            finally:
                job.kill()
                for other in others.values():
                    os.kill(other, signal.SIGCONT)

    def measure(self) -> None:
        with self.measuring("start", running=False):
            self.run("cluster", "up")
            wait_until(lambda: len(self.serving()) == len(self.names()))
        with self.measuring("first write"):
            sql(self.conninfo(), "UPDATE accounts SET balance = 100 WHERE id = 2")
        with self.measuring("a scan of all rows"):
            sql(self.conninfo(), TOTAL)
        if self.args.standbys > 0:
            self.fail_over_and_rejoin()
        rows = self.args.pages * ROWS_A_PAGE
        for name in self.names():
            if sql(self.conninfo(name), TOTAL) != f"{rows}|{100 * rows}":
                raise SystemExit(f"{name} has other rows.")

    def fail_over_and_rejoin(self) -> None:
        old = self.primary()
        with self.measuring("divergence and failover"):
            self.diverge_and_kill(old)
            write = "UPDATE accounts SET balance = 100 WHERE id = 1 RETURNING id"
            wait_until(lambda: sql(self.conninfo(), write, check=False))
        self.write_meanwhile()
        began = time.time()
        with self.measuring("serves"):
            self.restart(old)
            wait_until(
                lambda: sql(self.conninfo(old), "SELECT balance FROM accounts WHERE id = 3", check=False)
            )
        with self.measuring("then whole"):
            wait_until(lambda: self.is_whole(old))
        for event in events_in(self.dir, began, time.time()):
            if event.node == old and event.kind != "client.login":
                print(event.at_s, event.kind, event.message[:60])
        print(json.dumps(self.rejoin_detail(old)))

    def write_meanwhile(self) -> None:
        """Small changes to every page of rows, which leave the balances as they were."""
        goal = self.log_position() + (self.args.missed_mb << 20)
        while self.log_position() < goal:
            for sign in "+-":
                sql(self.conninfo(), f"UPDATE accounts SET balance = balance {sign} 1 WHERE id % 8 = 0")
        wait_until(self.archived)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=tools.SCRATCH, help="on a disk, or no reads show")
    parser.add_argument("--gib", type=int, default=2048)
    parser.add_argument("--pages", type=int, default=160_000, help="that hold rows")
    parser.add_argument("--run", type=int, default=8, help="of those that lie side by side, up to 31")
    parser.add_argument("--diverge-seconds", type=float, default=3)
    parser.add_argument("--missed-mb", type=int, default=256, help="of log, while the old primary is away")
    parser.add_argument("--cache-mb", type=int, default=256)
    parser.add_argument("--edits-gb", type=float, default=0, help="pending edits; give twice the cache")
    parser.add_argument("--standbys", type=int, default=2)
    parser.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE")
    parser.add_argument("--port", type=int, help="the first of 100")
    args = parser.parse_args()
    tools.prepare_path()
    args.port = args.port or tools.free_ports()
    with tempfile.TemporaryDirectory(prefix="tideline-sparse-", dir=args.dir) as folder:
        args.dir = Path(folder)
        shard = Sparse(args)
        try:
            shard.make()
            shard.measure()
        finally:
            shard.down()


if __name__ == "__main__":
    main()
