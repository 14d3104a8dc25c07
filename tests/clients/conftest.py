import os
import subprocess
from pathlib import Path

import pytest
from harness import PATIENCE_S, ROOT, require_tool, skip_without
from postgres import postgres_program
from psycopg.conninfo import conninfo_to_dict

JDBC_DRIVER = Path("/usr/share/java/postgresql.jar")
HIKARI = Path("/usr/share/java/HikariCP.jar")
GO_PACKAGES = Path("/usr/share/gocode")
NODE_PACKAGES = Path(os.environ.get("NODE_PATH", ROOT / ".tools/node/node_modules"))
KNEX_PACKAGES = ROOT / ".tools/knex/node_modules"


def installed(path):
    if not path.exists():
        skip_without(path)
    return path


def client_environment(conninfo):
    """The same servers and login, as each driver wants to be told."""
    given = conninfo_to_dict(conninfo)
    password = "none"
    if "passfile" in given:
        password = Path(given["passfile"]).read_text().split()[0].split(":")[-1]
    nodes = ",".join(map(":".join, zip(given["host"].split(","), given["port"].split(","), strict=True)))
    return os.environ | {
        "PGHOST": given["host"],
        "PGPORT": given["port"],
        "PGUSER": given["user"],
        "PGDATABASE": given["dbname"],
        "PGPASSWORD": given.get("password", password),
        "JDBC_URL": f"jdbc:postgresql://{nodes}/{given['dbname']}?user={given['user']}"
        f"&password={given.get('password', password)}&targetServerType=primary&hostRecheckSeconds=0",
        "NODE_PATH": f"{NODE_PACKAGES}:{KNEX_PACKAGES}",
        "PYTHONDONTWRITEBYTECODE": "1",
    }


class Programs:
    """Runs a source file with the driver of its language."""

    def __init__(self, folder):
        self.folder = folder

    def command(self, source):
        if source.suffix == ".java":
            pool = [HIKARI, HIKARI.with_name("slf4j-api.jar")] if "hikari" in source.read_text() else []
            jars = ":".join(str(installed(jar)) for jar in [JDBC_DRIVER, *pool])
            return [require_tool("java"), "-cp", jars, source]
        if source.suffix == ".js":
            installed(NODE_PACKAGES / "pg")
            return [require_tool("node"), source]
        if source.suffix == ".rb":
            return [require_tool("ruby"), source]
        if source.suffix == ".py":
            return ["/usr/bin/python3", source]
        installed(GO_PACKAGES / "src/github.com/jackc/pgx")
        program = self.folder / source.stem
        debian = {
            "GO111MODULE": "off",
            "GOPATH": str(GO_PACKAGES),
            "CGO_ENABLED": "0",
            "GOCACHE": str(ROOT / ".cache/go"),
        }
        subprocess.run(
            [require_tool("go"), "build", "-o", program, source], env=os.environ | debian, check=True
        )
        return [program]

    def start(self, source, conninfo, stdout=subprocess.PIPE):
        pipes = {"stdin": subprocess.PIPE, "stdout": stdout, "text": True, "bufsize": 1}
        return subprocess.Popen(self.command(source), env=client_environment(conninfo), **pipes)

    def output(self, source, conninfo):
        process = self.start(source, conninfo)
        printed = process.communicate(timeout=PATIENCE_S)[0]
        assert process.returncode == 0, printed
        return printed


@pytest.fixture
def shard(steady_shard):
    return steady_shard


@pytest.fixture
def programs(folder):
    return Programs(folder)


@pytest.fixture(params=[15, 18])
def tools(request):
    """The folder of one version's psql and pgbench."""
    if request.param == 18:
        return postgres_program("psql").parent
    return installed(Path("/usr/lib/postgresql/15/bin/pgbench")).parent
