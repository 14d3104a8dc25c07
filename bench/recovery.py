#!/usr/bin/env python3
"""How soon a restored shard answers, takes payments and is whole: on demand, and by a plain restore.

The repository is an encrypted MinIO behind a relay. Times count from the start of `cluster up`.
"""

import argparse
import json
import random
import secrets
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import tools
from backup import minio
from relay import Relay
from shards import Tideline, sql

ROWS_READ = 1000
WINDOW_S = 1


def load(args: argparse.Namespace, verb: str, conninfo: str, *words: object) -> list[str]:
    return [str(word) for word in ("tideline-load", verb, conninfo, "--accounts", args.accounts, *words)]


def start_paying(args: argparse.Namespace, conninfo: str, seconds: float) -> subprocess.Popen[str]:
    flags = ("--clients", args.clients, "--seconds", seconds, "--interval", WINDOW_S)
    rate = ("--rate", args.rate) if args.rate else ()
    return subprocess.Popen(load(args, "pay", conninfo, *flags, *rate), stdout=subprocess.PIPE, text=True)


def intervals_of(payer: subprocess.Popen[str]) -> list[Any]:
    """The generator checks every answer, and at its end the books."""
    lines = [json.loads(line) for line in payer.communicate()[0].splitlines()]
    if payer.returncode != 0:
        raise SystemExit(f"Payments went wrong: {lines[-1:]}")
    return [line for line in lines if line["event"] == "interval"]


def reading(keys: list[int]) -> str:
    return f"SELECT * FROM accounts WHERE id IN ({', '.join(map(str, keys))}) ORDER BY id"


class Recovery:
    def __init__(self, args: argparse.Namespace, relay: Relay, settings: dict[str, str]) -> None:
        self.args, self.relay, self.settings = args, relay, settings
        self.url = settings.pop("repo")
        self.keys = random.sample(range(1, args.accounts + 1), ROWS_READ)

    def shard(self, name: str, settings: dict[str, str]) -> Tideline:
        given = {"dir": self.args.dir / name, "set": [f"{key}={value}" for key, value in settings.items()]}
        return Tideline(argparse.Namespace(**vars(self.args) | given | {"standbys": 0}))

    def make_repository(self) -> dict[str, object]:
        args, shard = self.args, self.shard("original", self.settings | {"repo": self.url})
        try:
            shard.up(lambda _: None)
            subprocess.run(load(args, "fill", shard.conninfo()), check=True, stdout=subprocess.DEVNULL)
            shard.backup()
            backed_up_at = shard.log_position()
            rates = [
                each["tps"] for each in intervals_of(start_paying(args, shard.conninfo(), args.log_seconds))
            ]
            self.usual_rate = sorted(rates)[len(rates) // 2]
            self.answers = {
                query: sql(shard.conninfo(), query) for query in map(reading, (self.keys[:1], self.keys))
            }
            shard.run("restore-point", "end")
            [backup] = json.loads(shard.run("backup", "list", "--json"))
            return {
                "data_mb": backup["bytes_read"] // 10**6,
                "backup_mb": backup["bytes"] // 10**6,
                "log_mb": (shard.log_position() - backed_up_at) // 10**6,
                "usual_rate": self.usual_rate,
            }
        finally:
            shard.down()
            shutil.rmtree(shard.dir)

    @contextmanager
    def restored(self, *words: object) -> Iterator[Tideline]:
        endpoint = f"http://127.0.0.1:{self.relay.server_address[1]}"
        shard = self.shard("restored", self.settings | {"s3_endpoint": endpoint})
        self.began, self.relay.answered_bytes = time.time(), 0
        try:
            up = shard.run("cluster", "up", "--json", "--from-repo", self.url, *words, *shard.settings)
            shard.conninfos = {"": json.loads(up)["conninfo"]}
            yield shard
        finally:
            shard.down()
            shutil.rmtree(shard.dir)

    def elapsed_s(self) -> float:
        return round(time.time() - self.began, 2)

    def read(self, shard: Tideline, keys: list[int]) -> float:
        if sql(shard.conninfo(), reading(keys)) != self.answers[reading(keys)]:
            raise SystemExit("The restored shard has other rows.")
        return self.elapsed_s()

    def serve(self, *words: object) -> dict[str, object]:
        with self.restored("--standbys", self.args.standbys, *words) as shard:
            figures: dict[str, object] = {"first_answer_s": self.read(shard, self.keys[:1])}
            sql(shard.conninfo(), f"UPDATE accounts SET holder = upper(holder) WHERE id = {self.keys[1]}")
            figures["first_write_s"] = self.elapsed_s()
            with start_paying(self.args, shard.conninfo(), self.args.seconds) as payer:
                figures |= self.await_whole(shard) if words else {}
                fast = [each["time"] for each in intervals_of(payer) if each["tps"] >= 0.8 * self.usual_rate]
            figures["at_80_percent_s"] = round(fast[0] - self.began, 2) if fast else None
            return figures | {"fetched_mb": self.relay.answered_bytes // 10**6}

    def fill_idly(self) -> dict[str, object]:
        with self.restored("--standbys", self.args.standbys, "--on-demand") as shard:
            return self.await_whole(shard)

    def await_whole(self, shard: Tideline) -> dict[str, object]:
        figures: dict[str, object] = {}
        while any(node["absent_bytes"] != 0 for node in shard.status()["nodes"]):
            if "fill.trees_done" in (shard.dir / "n1.log").read_text():
                figures.setdefault("trees_s", self.elapsed_s())
            time.sleep(0.2)
        return figures | {"whole_s": self.elapsed_s()}

    def read_from_copy(self) -> dict[str, object]:
        with self.restored("--read-only") as shard:
            figures: dict[str, object] = {"first_answer_s": self.read(shard, self.keys[:1])}
            figures["first_answer_mb"] = self.relay.answered_bytes // 10**6
            figures[f"{ROWS_READ}_rows_s"] = self.read(shard, self.keys)
            return figures | {"fetched_mb": self.relay.answered_bytes // 10**6}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=tools.SCRATCH, help="where the nodes go")
    parser.add_argument("--repo-dir", type=Path, default=Path("/dev/shm"), help="where MinIO's files go")
    parser.add_argument("--accounts", type=int, default=800_000, help="2.6 GB a million")
    parser.add_argument("--cache-mb", type=int, default=1024)
    parser.add_argument("--standbys", type=int, default=0, help="of the restored shard; all share the link")
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--rate", type=int, default=0, help="of payments; 0 is flat out")
    parser.add_argument("--log-seconds", type=float, default=10, help="of payments after the backup")
    parser.add_argument("--seconds", type=float, default=15, help="of payments after each restore")
    parser.add_argument("--round-trip-ms", type=float, default=20)
    parser.add_argument("--link-mb", type=float, default=1000, help="a second")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--port", type=int, help="the first of 200")
    args = parser.parse_args()
    tools.prepare_path()
    args.port = args.port or tools.free_ports(200)
    with (
        tempfile.TemporaryDirectory(prefix="tideline-recovery-", dir=args.dir) as nodes,
        tempfile.TemporaryDirectory(prefix="tideline-recovery-", dir=args.repo_dir) as store,
        minio(Path(store), args.port + 100) as reach,
        Relay(args.port + 101, args.port + 100, args.round_trip_ms / 1e3, args.link_mb * 1e6) as relay,
    ):
        args.dir = Path(nodes)
        key = args.dir / "key"
        key.touch(0o600)
        key.write_text(secrets.token_hex(32))
        recovery = Recovery(
            args, relay, dict(each.split("=", 1) for each in [*reach, f"repo_key_file={key}"])
        )
        print("original ", json.dumps(recovery.make_repository()), flush=True)
        for _ in range(args.repeats):
            print("plain    ", json.dumps(recovery.serve()), flush=True)
            print("on demand", json.dumps(recovery.serve("--on-demand")), flush=True)
            print("unloaded ", json.dumps(recovery.fill_idly()), flush=True)
            print("read-only", json.dumps(recovery.read_from_copy()), flush=True)
        relay.shutdown()


if __name__ == "__main__":
    main()
