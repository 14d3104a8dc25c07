"""A PostgreSQL 18 of our own, to compare answers with."""

import os
import secrets
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

from harness import ROOT, skip_without
from psycopg.conninfo import conninfo_to_dict

from bench.tools import free_ports

BIN = Path(os.environ.get("TIDELINE_PG_BIN", ROOT / ".tools/postgres/bin"))


def postgres_program(name):
    if not (BIN / name).exists():
        skip_without(f"PostgreSQL 18 (TIDELINE_PG_BIN={BIN})")
    return BIN / name


@contextmanager
def running_postgres(folder, options="", copy_of=None):
    """Gives its conninfo. `folder` must not exist yet. A copy is a standby that gets no more log."""
    postgres_program("initdb")
    folder.mkdir(0o700)
    as_owner = []
    if os.geteuid() == 0:
        # PostgreSQL refuses to run as root. The capability lets it reach a checkout in root's home.
        shutil.chown(folder, "nobody")
        folder.parent.chmod(0o711)
        as_owner = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
        if not all(parent.stat().st_mode & 0o001 for parent in BIN.resolve().parents):
            as_owner += ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]

    def run(program, *words):
        command = [*as_owner, postgres_program(program), "-D", folder / "data", *words]
        subprocess.run(command, check=True, cwd=folder, stdout=subprocess.DEVNULL)

    password = conninfo_to_dict(copy_of)["password"] if copy_of else secrets.token_hex(16)
    if copy_of:
        run("pg_basebackup", "--dbname", copy_of, "--checkpoint=fast", "--no-sync")
        (folder / "data/standby.signal").touch()
    else:
        (folder / "password").write_text(password)
        login = ["--username=postgres", "--auth=scram-sha-256", "--pwfile", folder / "password"]
        locale = ["--locale=C", "--locale-provider=builtin", "--builtin-locale=C.UTF-8"]
        run("initdb", *login, *locale, "--encoding=UTF8", "--no-sync")
    port = free_ports(1)
    settings = f"-k {folder} -p {port} -c listen_addresses=127.0.0.1 -c fsync=off -c timezone=UTC -c jit=off"
    run("pg_ctl", "start", "-o", f"{settings} {options}", "-l", folder / "server.txt")
    try:
        yield f"host=127.0.0.1 port={port} user=postgres password={password} dbname=postgres"
    finally:
        run("pg_ctl", "stop", "--mode=immediate")
