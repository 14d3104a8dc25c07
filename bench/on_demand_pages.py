#!/usr/bin/env python3
"""What runs add to an encrypted repository on MinIO, and how fast pages come from it over a link of 20 ms.

It takes drill.py's options, and needs the program `repo_past_pages`, which is built on request.
"""

import argparse
import os
import random
import secrets
import socket
import socketserver
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import drill
import one_machine
import tools
from backup import minio
from screen import Screen
from shards import Tideline, sql
from workload import count

ROUND_TRIP_S = 0.02


class Relay(socketserver.ThreadingTCPServer):
    """For readers, each of whose requests is one packet."""

    daemon_threads, request_queue_size = True, 1024

    def __init__(self, port: int) -> None:
        super().__init__(("127.0.0.1", 0), Passage)
        self.port, self.requests, self.fetched = port, 0, 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def take_counts(self) -> str:
        counts = f"{self.requests:7,} requests {self.fetched / 1e6:8.1f} MB"
        self.requests = self.fetched = 0
        return counts


class Passage(socketserver.BaseRequestHandler):
    server: Relay

    def handle(self) -> None:
        with socket.create_connection(("127.0.0.1", self.server.port)) as far, suppress(OSError):
            self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.pass_answers, args=(far,), daemon=True).start()
            while request := self.request.recv(1 << 16):
                self.server.requests += 1
                time.sleep(ROUND_TRIP_S)
                far.sendall(request)
            far.shutdown(socket.SHUT_RDWR)

    def pass_answers(self, far: socket.socket) -> None:
        buffer = memoryview(bytearray(1 << 20))
        with suppress(OSError):
            while size := far.recv_into(buffer):
                self.server.fetched += size
                self.request.sendall(buffer[:size])


def megabytes_in(folder: Path) -> float:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file()) / 1e6


def fetch(folder: Path, settings: dict[str, str], relay: Relay) -> None:
    environment = os.environ | {
        "AWS_ENDPOINT_URL": settings["s3_endpoint"],
        "AWS_ACCESS_KEY_ID": settings["s3_access_key"],
        "AWS_SECRET_ACCESS_KEY": Path(settings["s3_secret_key_file"]).read_text(),
    }
    command = ["repo_past_pages", settings["repo"], settings["repo_key_file"], str(folder / "scratch")]
    for _ in range(3):
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as reader:
            for line in reader.stdout or ():
                print(line.rstrip(), relay.take_counts(), flush=True)
        if reader.returncode != 0:
            raise RuntimeError("the pages could not be fetched")


def sample_rows(conninfo: str, table: str, key: str) -> tuple[str, str, str | None]:
    """The table, a query for 1,000 of its rows, and the answer."""
    keys = ",".join(map(str, random.sample(range(1, count(conninfo, table)), 1000)))
    query = f"SELECT * FROM {table} WHERE {key} IN ({keys}) ORDER BY {key}"
    return table, query, sql(conninfo, query)


def read_from_copy(
    args: argparse.Namespace,
    settings: dict[str, str],
    relay: Relay,
    samples: list[tuple[str, str, str | None]],
) -> None:
    args.set = [f"{key}={value}" for key, value in settings.items() if key != "repo"]
    copy, began = Tideline(args), time.time()
    try:
        copy.run(
            "cluster", "up", "--from-repo", settings["repo"], "--read-only", "--standbys", 0, *copy.settings
        )
        print(f"{'a read-only copy':<24} {time.time() - began:6.2f} s", relay.take_counts())
        conninfo = copy.status()["nodes"][0]["conninfo"]
        for table, query, answer in samples:
            began = time.time()
            if not answer or sql(conninfo, query) != answer:
                raise RuntimeError(f"the copy has other {table}")
            print(f"1,000 {table:<18} {time.time() - began:6.2f} s", relay.take_counts())
    finally:
        copy.down()


def main() -> int:
    parser = one_machine.make_parser(__doc__)
    parser.set_defaults(standbys=0)
    args = parser.parse_args()
    folder, args.dir = args.dir, args.dir / "nodes"
    tools.prepare_path()
    with drill.new_folders([folder], args.keep), minio(folder) as settings:
        key = folder / "key"
        key.touch(0o600)
        key.write_text(secrets.token_hex(32))
        args.set += [*settings, f"repo_key_file={key}"]
        with drill.prepared(args, Screen(), 2_400_000) as shard:
            shard.start_shard()
            shard.shard.backup()
            load = shard.start_load(args.seconds, args.rate)
            load.finish()
            while not shard.shard.archived():
                time.sleep(0.1)
            samples = [sample_rows(shard.primary, *of) for of in (("accounts", "id"), ("receipts", "slot"))]
        root = folder / "minio/backups/bench"
        print(f"{load.acknowledged:,} payments since the backup")
        for part in (root / "backups", root / "log", *sorted(root.glob("runs/*"))):
            print(f"{part.relative_to(root)!s:<24} {megabytes_in(part):8.1f} MB")
        named = dict(setting.split("=", 1) for setting in args.set)
        relay = Relay(int(named["s3_endpoint"].rpartition(":")[2]))
        named["s3_endpoint"] = f"http://127.0.0.1:{relay.server_address[1]}"
        fetch(folder, named, relay)
        read_from_copy(args, named, relay, samples)
    return 0


if __name__ == "__main__":
    sys.exit(main())
