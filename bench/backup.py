#!/usr/bin/env python3
"""Backup and restore speeds, to a folder and to S3, plain and encrypted, beside pg_basebackup.

pg_basebackup neither encrypts nor writes to S3, so its plain run to a folder is the measure for all four.
Both have the data in memory: PostgreSQL reads it through the kernel's cache, and Tideline from its own.
"""

import argparse
import json
import os
import secrets
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import tools
from shards import Postgres, Tideline, sql

# Half of each row is random hexadecimal, so that the data does not compress away.
TABLE = "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, holder text NOT NULL)"
HOLDER = "md5(n::text) || md5((-n)::text) || md5((n || 'x')::text) || repeat('Larkspur Ledger ', 7)"
CHECK = "SELECT count(*) = {rows} AND sum(balance) = {changed} FROM accounts"


@dataclass
class Figures:
    system: str
    data: int = 0
    stored: int = 0
    backup_s: list[float] = field(default_factory=list)
    restore_s: list[float] = field(default_factory=list)
    remark: str = ""


def timed(work: Callable[[], object]) -> float:
    os.sync()  # What earlier steps left unwritten is not this one's cost.
    began = time.monotonic()
    work()
    return time.monotonic() - began


def fill(conninfo: str, rows: int) -> None:
    sql(conninfo, TABLE)
    sql(conninfo, f"INSERT INTO accounts SELECT n, 0, {HOLDER} FROM generate_series(1, {rows}) AS n")


def show(first: str, *cells: object) -> None:
    print(f"{first:<28}" + "".join(f"{cell:>13}" for cell in cells), flush=True)


def show_figures(ours: Figures, theirs: Figures | None) -> None:
    def cells(times: list[float], their_times: list[float]) -> list[object]:
        median = statistics.median(times)
        ratio = f"{statistics.median(their_times) / median:.1f}" if their_times else "-"
        return [f"{median:.2f}", f"{max(times):.2f}", round(ours.data / 1e6 / median), ratio]

    theirs = theirs or Figures("")
    sizes = round(ours.data / 1e6), round(ours.stored / 1e6)
    show(
        ours.system, *sizes, *cells(ours.backup_s, theirs.backup_s), *cells(ours.restore_s, theirs.restore_s)
    )
    if ours.remark:
        print(f"  {ours.remark}", flush=True)


@contextmanager
def scratch(args: argparse.Namespace, settings: list[str]) -> Iterator[argparse.Namespace]:
    """What shards.py needs for one node in a fresh folder."""
    with tempfile.TemporaryDirectory(prefix="tideline-backup-", dir=args.dir) as folder:
        os.chmod(folder, 0o755)
        fixed = {"standbys": 0, "clients": 8, "log_gb": 2, "port": tools.free_ports(), "set": settings}
        yield argparse.Namespace(**vars(args) | fixed | {"dir": Path(folder)})


@contextmanager
def minio(folder: Path, port: int = 0) -> Iterator[list[str]]:
    """A MinIO on loopback, and the settings that reach it."""
    address = f"127.0.0.1:{port or tools.free_ports()}"
    secret = folder / "s3-secret"
    secret.touch(0o600)
    secret.write_text(secrets.token_hex(16))
    (folder / "minio/backups").mkdir(parents=True)
    environment = os.environ | {"MINIO_ROOT_USER": "bench", "MINIO_ROOT_PASSWORD": secret.read_text()}
    environment |= dict.fromkeys(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"], "off")
    command = ["minio", "server", "--address", address, "--certs-dir", f"{folder}/certs", f"{folder}/minio"]
    server = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        ready = ["curl", "-fs", "--noproxy", "*", f"http://{address}/minio/health/cluster"]
        while server.poll() is None and subprocess.run(ready).returncode != 0:
            time.sleep(0.1)
        yield [
            "repo=s3://backups/bench",
            f"s3_endpoint=http://{address}",
            "s3_access_key=bench",
            f"s3_secret_key_file={secret}",
        ]
    finally:
        server.kill()
        server.wait()


def measure_tideline(args: argparse.Namespace, name: str) -> Figures:
    shard, figures, restored = Tideline(args), Figures(name), args.dir / "restored"
    try:
        shard.up(lambda conninfo: fill(conninfo, args.rows))
        while not shard.archived():
            time.sleep(0.1)
        for _ in range(args.repeats):
            figures.backup_s.append(timed(shard.backup))
            figures.restore_s.append(timed(lambda: shard.run("restore", "--into", restored)))
            shutil.rmtree(restored)
            shard.run("backup", "expire", "--keep", 1)

        changed = args.rows // 500
        sql(shard.conninfo(), f"UPDATE accounts SET balance = 1 WHERE id <= {changed}")
        shard.run("backup", "create", "--incremental")
        full, incremental = json.loads(shard.run("backup", "list", "--json"))
        checks = args.dir / "checks.sql"
        checks.write_text(CHECK.format(rows=args.rows, changed=changed))
        shard.run("backup", "verify", "--sql", checks, "--work-dir", args.dir)
    finally:
        shard.down()
    figures.data, figures.stored = full["bytes_read"], full["bytes"]
    read, stored = (incremental[each] / full[each] for each in ("bytes_read", "bytes"))
    figures.remark = (
        f"incremental after 0.2% of the rows change: {read:.2%} of the reads, {stored:.2%} of the bytes"
    )
    return figures


def measure_postgres(args: argparse.Namespace) -> Figures:
    server, figures = Postgres(args), Figures("pg_basebackup, folder")
    packed = ["-Ft", f"--compress=server-zstd:level=1,workers={min(8, tools.cores())}"]

    def back_up() -> None:
        server.run("pg_basebackup", "-d", server.conninfo(), "-c", "fast", *packed, "-D", "backup")

    def unpack() -> None:
        server.run("mkdir", "-m", "700", "restored")
        server.run("tar", "--zstd", "-xf", "backup/base.tar.zst", "-C", "restored")
        server.run("tar", "-xf", "backup/pg_wal.tar", "-C", "restored/pg_wal")
        server.run("initdb", "--sync-only", "-D", "restored")

    try:
        server.up(lambda conninfo: fill(conninfo, args.rows))
        while not server.archived():
            time.sleep(0.1)
        figures.data = int(sql(server.conninfo(), "SELECT sum(pg_database_size(oid)) FROM pg_database") or 0)
        for _ in range(args.repeats):
            server.run("rm", "-rf", "backup", "restored")
            figures.backup_s.append(timed(back_up))
            figures.restore_s.append(timed(unpack))
        server.down()
        server.ports, server.leader = {"restored": args.port}, "restored"
        server.configure("restored", archive_mode="off", synchronous_standby_names="")
        server.run("pg_ctl", "start", "--wait", "-D", "restored", "-l", "restored.log")
        if sql(server.conninfo(), CHECK.format(rows=args.rows, changed=0)) != "t":
            raise RuntimeError("PostgreSQL's restored copy is wrong")
    finally:
        server.down()
    figures.stored = (args.dir / "backup/base.tar.zst").stat().st_size
    return figures


def run_tideline(args: argparse.Namespace, store: str, encrypted: bool) -> Figures:
    with scratch(args, []) as one:
        name = f"Tideline, {store}"
        if encrypted:
            name += ", encrypted"
            key = one.dir / "key"
            key.touch(0o600)
            key.write_text(secrets.token_hex(32))
            one.set.append(f"repo_key_file={key}")
        if store == "folder":
            return measure_tideline(one, name)
        with minio(one.dir) as settings:
            one.set += settings
            one.port = tools.free_ports()
            return measure_tideline(one, name)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=tools.SCRATCH, help="where the data goes")
    parser.add_argument(
        "--rows", type=int, default=min(8_000_000, 500_000 * tools.cores()), help="250 B each"
    )
    parser.add_argument("--cache-mb", type=int, default=min(4096, tools.memory_mb() // 8))
    parser.add_argument("--repeats", type=int, default=3, help="of each backup and restore")
    parser.add_argument("--only", choices=("folder", "S3", "postgres"))
    args = parser.parse_args()
    tools.prepare_path()
    columns = [
        cell for step in ("backup", "restore") for cell in (f"{step} s", "worst s", "MB/s", "times faster")
    ]
    show("", "data MB", "stored MB", *columns)
    theirs = None
    try:
        for part, program in (("postgres", "initdb"), ("folder", "tideline"), ("S3", "minio")):
            if args.only not in (None, part):
                continue
            if not shutil.which(program):
                print(f"{part}: not measured, since {program} is missing; `make bench` says how to get it")
            elif part == "postgres":
                with scratch(args, []) as one:
                    theirs = measure_postgres(one)
                show_figures(theirs, None)
            else:
                for encrypted in (False, True):
                    show_figures(run_tideline(args, part, encrypted), theirs)
    except subprocess.CalledProcessError as error:
        print(f"{error}\n{error.stderr}", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
