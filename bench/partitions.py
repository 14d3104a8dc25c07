#!/usr/bin/python3
"""Times partitioned tables on any server: partitions.py CONNINFO. It makes and drops the schema `parted`."""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg

KEYS = 100_000
PAYMENT = """\\set id random_zipfian(1, 10000, 1.01)
\\set k random({lowest}, {highest})
WITH paid AS (UPDATE parted.accounts SET balance = balance + 1 WHERE id = :id)
INSERT INTO parted.entries (k, account) VALUES (:k, :id)
"""
QUERIES = {
    "sum": "SELECT sum(account) FROM entries",
    "newest ten": "SELECT * FROM entries ORDER BY k DESC, id DESC LIMIT 10",
    "one account": "SELECT count(*) FROM entries WHERE account = 7",
    "update half": "UPDATE entries SET note = '' WHERE id % 2 = 0",
    "copy": "CREATE TABLE copied AS TABLE entries",
    "delete half": "DELETE FROM entries WHERE id % 2 = 0",
}


class Server:
    def __init__(self, conninfo: str, folder: Path) -> None:
        self.conninfo, self.folder = conninfo, folder
        self.connection = psycopg.connect(conninfo, autocommit=True, options="-csearch_path=parted")

    def timed(self, statement: str) -> str:
        start = time.monotonic()
        self.connection.execute(statement.encode())
        return f"{1000 * (time.monotonic() - start):.1f} ms"

    def create(self, partitions: int) -> None:
        self.timed(
            f"""DROP SCHEMA IF EXISTS parted CASCADE; CREATE SCHEMA parted;
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint DEFAULT 0);
            INSERT INTO accounts SELECT generate_series(1, 10000);
            CREATE TABLE entries (k int, id bigserial, account int REFERENCES accounts, note text,
                PRIMARY KEY (k, id)) {"PARTITION BY RANGE (k)" if partitions else ""};
            CREATE INDEX ON entries (account)"""
        )
        for n in range(partitions):
            bound = f"FROM ({KEYS * n // partitions}) TO ({KEYS * (n + 1) // partitions})"
            self.timed(f"CREATE TABLE entries_{n} PARTITION OF entries FOR VALUES {bound}")

    def fill(self, rows: int, keys: int, note_bytes: int) -> str:
        return self.timed(
            f"INSERT INTO entries (k, account, note) SELECT g::bigint * {keys} / {rows}, 1 + g % 10000, "
            f"repeat('x', {note_bytes}) FROM generate_series(0, {rows - 1}) g"
        )

    def pay(self, lowest: int, *flags: str) -> "subprocess.Popen[str]":
        (self.folder / "pay.sql").write_text(PAYMENT.format(lowest=lowest, highest=KEYS - 1))
        program = Path(os.environ["TIDELINE_PG_BIN"], "pgbench")
        command = [str(program), "-nMprepared", "-c8", "-fpay.sql", *flags, self.conninfo]
        return subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE, text=True)


def compare_counts(server: Server, rows: int) -> None:
    for partitions in 0, 1, 500:
        server.create(partitions)
        figures = [f"fill {server.fill(rows, KEYS, 40)}"]
        figures += [f"{name} {server.timed(query)}" for name, query in QUERIES.items()]
        for name, lowest in ("the last", KEYS - 1), ("any", 0):
            rate = server.pay(lowest, "-T3").communicate()[0].split("tps = ")[1].split(".")[0]
            figures.append(f"payments into {name} {rate}/s")
        print(f"{partitions} partitions: {', '.join(figures)}")


def remove_under_load(server: Server, rows: int) -> None:
    server.create(100)
    server.fill(rows, KEYS // 100, 1000)
    load = server.pay(KEYS - 1, "-T16", "-R2000", "-l")
    time.sleep(10)
    start = time.time()
    print("detach", server.timed("ALTER TABLE entries DETACH PARTITION entries_0 CONCURRENTLY"))
    print("drop", server.timed("DROP TABLE entries_0"))
    load.communicate()
    lines = [line.split() for line in next(server.folder.glob("pgbench_log.*")).read_text().splitlines()]
    for name, since in ("before", start - 5), ("after", start):
        times = sorted(int(f[2]) for f in lines if 0 <= int(f[4]) + int(f[5]) / 1e6 - since < 5)
        print(f"five seconds {name}: p99 {times[len(times) * 99 // 100]} us, longest {times[-1]} us")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("conninfo")
    parser.add_argument("--rows", type=int, default=1_000_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        target = Server(arguments.conninfo, Path(scratch))
        compare_counts(target, arguments.rows)
        remove_under_load(target, arguments.rows)
        target.timed("DROP SCHEMA parted CASCADE")
