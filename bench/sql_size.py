#!/usr/bin/env python3
"""Runs statements over many times the cache, and shows their time and the primary's peak memory."""

import argparse
import subprocess
import sys
import time
from pathlib import Path

import shards
import tools

ROW_BYTES = 300

# `other` is a permutation of `id`, so nothing arrives in a helpful order.
STEPS = {
    "one transaction of inserts": "INSERT INTO big SELECT n, n::bigint * 7919 % {rows}, "
    "repeat(md5(n::text), 8) FROM generate_series(0, {rows} - 1) AS n",
    "COPY out": "\\copy big TO '{file}'",
    "COPY in": "\\copy twin FROM '{file}'",
    "index build": "CREATE INDEX ON twin (pad)",
    "sort, streamed to the client": "\\copy (SELECT * FROM big ORDER BY other) TO '/dev/null'",
    "join": "SELECT count(*) = {rows} FROM big a JOIN twin b "
    "ON b.other = a.id AND length(a.pad) = length(b.pad)",
    "grouping": "SELECT count(*) = {rows} FROM (SELECT max(id) FROM big GROUP BY pad) AS groups",
    "update of every row": "UPDATE big SET other = other + 1",
    "delete of every row, with an index": "DELETE FROM twin",
}


def run(conninfo: str, statement: str) -> str:
    command = ["psql", "-XAtq", "-vON_ERROR_STOP=1", "-c", statement, conninfo]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
    if output == "f":
        raise AssertionError(f"wrong answer: {statement}")
    return output


def show(shard: shards.Tideline, name: str, began: float) -> None:
    seconds = time.monotonic() - began
    print(f"{name:40}{seconds:8.1f} s{tools.peak_memory(shard.pid('n1')) >> 20:8} MiB", flush=True)


def audit_standby(shard: shards.Tideline, rows: int) -> None:
    """Every commit keeps the sum, so any other answer mixes two moments."""
    total = f"SELECT sum(other) = {rows * (rows + 1) // 2} FROM big"
    script = shard.args.dir / "moves.sql"
    script.write_text(
        f"\\set id random(0, {rows // 2 - 1})\n"
        "UPDATE big SET other = other + CASE id WHEN :id THEN 1 ELSE -1 END "
        f"WHERE id IN (:id, :id + {rows // 2});"
    )
    shards.sql(shard.conninfo(), "CREATE TABLE caught_up ()")
    while shards.sql(shard.conninfo("n2"), "SELECT * FROM caught_up", check=False) is None:
        time.sleep(0.2)
    load = subprocess.Popen(
        ["pgbench", "-n", "-c4", "-T600", "-f", script, shard.conninfo()], stdout=subprocess.DEVNULL
    )
    try:
        run(shard.conninfo("n2"), f"{total} WHERE (SELECT pg_sleep(3)::text) IS NOT NULL")
        if load.poll() is not None:
            raise AssertionError("the load stopped")
    finally:
        load.kill()
        load.wait()


def churn_queue(shard: shards.Tideline) -> None:
    """Must come first, while the page files are small."""
    run(shard.conninfo(), "CREATE TABLE queue (id bigserial PRIMARY KEY, job text)")
    script = shard.args.dir / "queue.sql"
    script.write_text(
        "INSERT INTO queue (job) SELECT repeat('x', 1000) FROM generate_series(1, 100);\n"
        "DELETE FROM queue WHERE id IN (SELECT id FROM queue ORDER BY id LIMIT 110 FOR UPDATE SKIP LOCKED);"
    )
    command = ["pgbench", "-n", "-c4", "-t1000", "-Mprepared", "-f", str(script), shard.conninfo()]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    pages = sum(file.stat().st_size for file in Path(shard.status("n1")["data_dir"], "pages").iterdir())
    print(f"400 MB through a queue left {pages >> 20} MiB of pages", flush=True)


def measure(shard: shards.Tideline, rows: int, connections: int) -> None:
    primary = shard.conninfo()
    for table in ("big", "twin"):
        run(primary, f"CREATE TABLE {table} (id bigint PRIMARY KEY, other bigint, pad text)")
    for name, statement in STEPS.items():
        began = time.monotonic()
        run(primary, statement.format(rows=rows, file=shard.args.dir / "big.tsv"))
        show(shard, name, began)
    began = time.monotonic()
    audit_standby(shard, rows)
    show(shard, "audit on the standby, under load", began)

    began = time.monotonic()
    script = shard.args.dir / "touch.sql"
    script.write_text("UPDATE big SET other = other WHERE id = :client_id;")
    command = ["pgbench", "-n", f"-c{connections}", "-j8", "-t20", "-Mprepared", "-f", str(script), primary]
    subprocess.run(
        ["prlimit", f"--nofile={2 * connections}", *command], check=True, stdout=subprocess.DEVNULL
    )
    show(shard, f"{connections:,} connections", began)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-mb", type=int, default=64)
    parser.add_argument("--times", type=int, default=10, help="the size of a table, in caches")
    parser.add_argument("--connections", type=int, default=2000)
    parser.add_argument("--port", type=int, help="the first of 100")
    args = parser.parse_args()
    tools.prepare_path()
    rows = (args.times * args.cache_mb << 20) // ROW_BYTES // 2 * 2
    rows += 2 * (rows % 7919 == 0)
    print(f"{rows:,} rows, {args.times} times a cache of {args.cache_mb} MiB")
    with shards.primary_and_standby(args) as shard:
        churn_queue(shard)
        measure(shard, rows, args.connections)
    return 0


if __name__ == "__main__":
    sys.exit(main())
