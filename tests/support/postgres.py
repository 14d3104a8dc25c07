"""A PostgreSQL 18 of our own, to compare answers with."""

import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import ROOT, free_ports

BIN = Path(os.environ.get("TIDELINE_PG_BIN", ROOT / ".tools/postgres/bin"))


def postgres_program(name):
    if not (BIN / name).exists():
        stop = pytest.fail if os.environ.get("TIDELINE_REQUIRE_TOOLS") else pytest.skip
        stop(f"PostgreSQL 18 is not in {BIN}; set TIDELINE_PG_BIN")
    return BIN / name


@contextmanager
def running_postgres(folder):
    """Gives its conninfo. It listens only on a socket inside `folder`, which must not exist yet."""
    folder.mkdir(0o700)
    as_owner = []
    if os.geteuid() == 0:
        # PostgreSQL refuses to run as root. The capability lets it reach a checkout in root's home.
        shutil.chown(folder, "nobody")
        folder.parent.chmod(0o711)
        keep = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
        as_owner = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
        if not all(parent.stat().st_mode & 0o001 for parent in BIN.resolve().parents):
            as_owner += keep

    def run(program, *words):
        command = [*as_owner, postgres_program(program), "-D", folder / "data", *words]
        subprocess.run(command, check=True, cwd=folder, stdout=subprocess.DEVNULL)

    port = free_ports(1)
    run("initdb", "--username=postgres", "--locale=C", "--encoding=UTF8", "--auth=trust", "--no-sync")
    settings = f"-k {folder} -p {port} -c listen_addresses= -c fsync=off -c timezone=UTC -c jit=off"
    run("pg_ctl", "start", "-o", settings, "-l", folder / "server.txt")
    try:
        yield f"host={folder} port={port} user=postgres dbname=postgres"
    finally:
        run("pg_ctl", "stop", "--mode=immediate")
