#!/usr/bin/env python3
"""Backup and restore speeds, to a folder and to S3, plain and encrypted, beside pg_basebackup."""

import argparse
import json
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import tools
from shards import Postgres, Tideline, sql

# Half of each row is random hexadecimal, so that the data does not compress away.
TABLE = "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, holder text NOT NULL)"
HOLDER = "md5(n::text) || md5((-n)::text) || md5((n || 'x')::text) || repeat('Larkspur Ledger ', 7)"
CHECK = "SELECT count(*) = {rows} AND sum(balance) = {changed} FROM accounts"
COLUMNS = ("system", "data MB", "stored MB", "backup s", "backup MB/s", "restore s", "restore MB/s")


def timed(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def fill(conninfo: str, rows: int) -> None:
    sql(conninfo, TABLE)
    sql(conninfo, f"INSERT INTO accounts SELECT n, 0, {HOLDER} FROM generate_series(1, {rows}) AS n")


def show(*cells: object) -> None:
    print(f"{cells[0]:<32}" + "".join(f"{cell:>14}" for cell in cells[1:]), flush=True)


def show_speeds(system: str, data: int, stored: int, backup_s: float, restore_s: float) -> None:
    times = [
        cell for seconds in (backup_s, restore_s) for cell in (f"{seconds:.2f}", round(data / 1e6 / seconds))
    ]
    show(system, round(data / 1e6), round(stored / 1e6), *times)


@contextmanager
def scratch(args: argparse.Namespace, settings: list[str]) -> Iterator[argparse.Namespace]:
    """What shards.py needs for one node in a fresh folder."""
    with tempfile.TemporaryDirectory(prefix="tideline-backup-", dir=args.dir) as folder:
        os.chmod(folder, 0o755)
        fixed = {"standbys": 0, "clients": 8, "log_gb": 2, "port": tools.free_ports(), "set": settings}
        yield argparse.Namespace(**vars(args) | fixed | {"dir": Path(folder)})


@contextmanager
def minio(folder: Path) -> Iterator[list[str]]:
    """A MinIO on loopback, and the settings that reach it."""
    address = f"127.0.0.1:{tools.free_ports()}"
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


def measure_tideline(args: argparse.Namespace, name: str) -> None:
    shard = Tideline(args)
    try:
        shard.up(lambda conninfo: fill(conninfo, args.rows))
        while not shard.archived():
            time.sleep(0.1)
        backup_s = timed(shard.backup)
        restore_s = timed(lambda: shard.run("restore", "--into", args.dir / "restored"))
        shutil.rmtree(args.dir / "restored")

        changed = args.rows // 500
        sql(shard.conninfo(), f"UPDATE accounts SET balance = 1 WHERE id <= {changed}")
        shard.run("backup", "create", "--incremental")
        full, incremental = json.loads(shard.run("backup", "list", "--json"))
        checks = args.dir / "checks.sql"
        checks.write_text(CHECK.format(rows=args.rows, changed=changed))
        shard.run("backup", "verify", "--sql", checks, "--work-dir", args.dir)
    finally:
        shard.down()
    show_speeds(name, full["bytes_read"], full["bytes"], backup_s, restore_s)
    if name.endswith("folder"):
        read, stored = (incremental[field] / full[field] for field in ("bytes_read", "bytes"))
        print(
            f"  incremental after 0.2% of the rows change: {read:.2%} of the reads, {stored:.2%} of the bytes"
        )


def measure_postgres(args: argparse.Namespace) -> None:
    server = Postgres(args)
    try:
        server.up(lambda conninfo: fill(conninfo, args.rows))
        data = int(sql(server.conninfo(), "SELECT sum(pg_database_size(oid)) FROM pg_database") or 0)
        packed = ["-Ft", f"--compress=server-zstd:level=1,workers={min(8, tools.cores())}"]
        backup_s = timed(
            lambda: server.run(
                "pg_basebackup", "-d", server.conninfo(), "-c", "fast", *packed, "-D", "backup"
            )
        )
        server.down()

        def unpack() -> None:
            server.run("mkdir", "-m", "700", "restored")
            server.run("tar", "--zstd", "-xf", "backup/base.tar.zst", "-C", "restored")
            server.run("tar", "-xf", "backup/pg_wal.tar", "-C", "restored/pg_wal")
            server.run("initdb", "--sync-only", "-D", "restored")

        restore_s = timed(unpack)
        server.ports, server.leader = {"restored": args.port}, "restored"
        server.configure("restored", archive_mode="off", synchronous_standby_names="")
        server.run("pg_ctl", "start", "--wait", "-D", "restored", "-l", "restored.log")
        if sql(server.conninfo(), CHECK.format(rows=args.rows, changed=0)) != "t":
            raise RuntimeError("PostgreSQL's restored copy is wrong")
    finally:
        server.down()
    stored = (args.dir / "backup/base.tar.zst").stat().st_size
    show_speeds("pg_basebackup, folder", data, stored, backup_s, restore_s)


def run_tideline(args: argparse.Namespace, store: str, encrypted: bool) -> None:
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
    parser.add_argument("--cache-mb", type=int, default=min(1024, tools.memory_mb() // 8))
    parser.add_argument("--only", choices=("folder", "S3", "postgres"))
    args = parser.parse_args()
    tools.prepare_path()
    show(*COLUMNS)
    try:
        for part, program in (("folder", "tideline"), ("S3", "minio"), ("postgres", "initdb")):
            if args.only not in (None, part):
                continue
            if not shutil.which(program):
                print(f"{part}: not measured, since {program} is missing; `make bench` installs it")
            elif part == "postgres":
                with scratch(args, []) as one:
                    measure_postgres(one)
            else:
                for encrypted in (False, True):
                    run_tideline(args, part, encrypted)
    except subprocess.CalledProcessError as error:
        print(f"{error}\n{error.stderr}", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
