"""Drives the `tideline` program as an operator would. The fixtures are in tests/conftest.py."""

import contextlib
import glob
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import psycopg
import pytest

from bench.tools import free_ports

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("TIDELINE_PROGRAM", ROOT / "build/bin/tideline"))
SMALL = ("cache_size=64MiB", "log_buffer=8MiB", "archive_interval=100ms")
STEADY = "failover_timeout=30s"  # No stall of the machine then moves a role. A crash still does, at once.
PATIENCE_S = 90  # Only a hang takes this long.
# A server that starts or stops may also break off in the middle of its answer.
NO_HTTP_ANSWER = (OSError, http.client.HTTPException, json.JSONDecodeError)
KEEPS_BEQUESTS = False


def forget_bequests():
    """A node starts as after a reboot, the harder case for an election, unless the test has `memory_dir`."""
    if not KEEPS_BEQUESTS:
        for file in glob.glob(f"{os.environ.get('TIDELINE_RUN_DIR', os.devnull)}/bequest-*"):
            Path(file).unlink(missing_ok=True)


def tideline(*words, check=True, env=None, timeout=2 * PATIENCE_S):
    if words[:2] in (("cluster", "start"), ("cluster", "up")):
        forget_bequests()
    done = subprocess.run(
        [PROGRAM, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        env=os.environ | (env or {}),
        timeout=timeout,
    )
    assert not check or done.returncode == 0, f"tideline {' '.join(map(str, words))}: {done.stderr}"
    return done


def set_flags(settings):
    return [word for setting in settings for word in ("--set", setting)]


def eventually(what, probe, patience_s=PATIENCE_S):
    """Gives the first true result of `probe`."""
    deadline = time.monotonic() + patience_s
    while not (result := probe()):
        assert time.monotonic() < deadline, f"never happened: {what}"
        time.sleep(0.05)
    return result


def skip_outside_ci(why):
    (pytest.fail if os.environ.get("TIDELINE_REQUIRE_TOOLS") else pytest.skip)(why)


def skip_without(what):
    skip_outside_ci(f"{what} is not installed")


def require_tool(name):
    found = shutil.which(name, path=os.pathsep.join([os.environ["PATH"], "/usr/sbin"]))
    if not found:
        skip_without(name)
    return found


def released_program(version):
    """An earlier release's, which scripts/released.sh builds."""
    program = ROOT / ".cache/released" / version / "tideline"
    if not program.exists():
        skip_without(f"Tideline {version}")
    return program


@contextlib.contextmanager
def running_release(version):
    """Commands inside it, and the nodes that they start, run an earlier release."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(globals(), "PROGRAM", released_program(version))
        yield


def position(lsn):
    high, low = lsn.split("/")
    return int(high, 16) << 32 | int(low, 16)


def connect(conninfo, **options):
    """Tries each host by itself, since psycopg 3.1.7 stops at one whose refusal is not instant."""
    named = psycopg.conninfo.conninfo_to_dict(conninfo)
    if "," not in named.get("host", ""):
        return psycopg.connect(conninfo, **options)
    failures = []
    for host, port in zip(named["host"].split(","), named["port"].split(","), strict=True):
        try:
            return psycopg.connect(conninfo, host=host, port=port, **options)
        except psycopg.OperationalError as error:
            failures.append(str(error))
    raise psycopg.OperationalError("\n".join(failures))


def sql(conninfo, statement, parameters=None):
    with connect(conninfo, autocommit=True) as connection:
        cursor = connection.execute(statement, parameters)
        return cursor.fetchall() if cursor.description else None


class Shard:
    """Any shard, named by the flags that commands take for it."""

    def __init__(self, *flags):
        self.flags = flags

    def run(self, *words, **options):
        return tideline(*words, *self.flags, **options)

    def json(self, *words):
        return json.loads(self.run(*words, "--json").stdout)

    def refusal(self, *words):
        """What a command that must fail says."""
        done = self.run(*words, check=False)
        assert done.returncode == 1, done
        return done.stderr

    def heard(self, *words):
        """Runs a command again for as long as it gives up on a node that stalls."""

        def attempt():
            done = self.run(*words, check=False)
            return not re.search("(does|did) not answer", done.stdout + done.stderr) and done

        return eventually("every node answers", attempt)

    def status(self):
        return self.json("status")

    def node(self, name):
        return next(node for node in self.status()["nodes"] if node["name"] == name)

    def primary(self, other_than=None):
        def elected():
            name = self.status()["primary"]
            return name if name != other_than else None

        return eventually("a primary", elected)

    def standbys(self):
        return [node["name"] for node in self.status()["nodes"] if node["state"] == "standby"]

    def conninfo(self, node=None):
        return (self.node(node) if node else self.status())["conninfo"]

    def sql(self, statement, parameters=None, node=None):
        return sql(self.conninfo(node), statement, parameters)

    def await_state(self, name, state):
        def reached():
            node = self.node(name)
            # It is `catching_up` from its first moment, but answers no other node until its log is open.
            return node["state"] == state and (node["reason"] != "starting" or node["log"]["held_by"])

        eventually(f"{name} is {state}", reached)

    def await_sync_set(self, *names):
        eventually(f"the sync set is {names}", lambda: sorted(self.status()["sync_set"]) == sorted(names))

    def reason(self, name):
        return self.node(name).get("reason") or ""

    def await_replay(self):
        def saved():  # A stalled primary is left out of the status, and it alone may know.
            status = self.status()
            return all(node["replayed_lsn"] for node in status["nodes"]) and status["saved_lsn"]

        goal = position(eventually("every node answers", saved))
        eventually(
            "every node has replayed",
            lambda: all(position(node["replayed_lsn"] or "0/0") >= goal for node in self.status()["nodes"]),
        )

    def saved(self):
        return position(eventually("the primary answers", lambda: self.status()["saved_lsn"]))

    def await_archive(self):
        goal = self.saved()
        eventually(
            "the archive has caught up", lambda: position(self.status()["archived_lsn"] or "0/0") >= goal
        )

    def await_only_one_behind(self, name):
        """A node that returns skips only log that nobody else needs, as far as the primary has heard."""
        missed = self.saved()

        def nobody_else_needs_it():
            holders = self.node(self.primary())["log"]["held_by"]
            others = [each for each in holders if each["holder"] not in (f"standby {name}", "checkpoint")]
            return all(position(each["from_lsn"]) >= missed for each in others)

        eventually(f"only {name} lacks that log", nobody_else_needs_it)


class LocalShard(Shard):
    def __init__(self, folder):
        super().__init__("--dir", folder)
        self.dir = Path(folder)

    def up(self, *words, standbys=2, settings=()):
        flags = set_flags([*SMALL, *settings])
        self.run("cluster", "up", "--standbys", standbys, "--port", free_ports(), *flags, *words)
        return self

    def node(self, name):
        """A stall of the machine makes `status` call a node down, and leave out its fields.

        A node that is stopped or frozen is known by its process, and has another reason.
        """

        def heard():
            node = Shard.node(self, name)
            stalled = node["state"] == "down" and "did not answer in time" in node["reason"]
            return not stalled and node

        return eventually(f"{name} answers, or has stopped", heard)

    def await_etcd(self):
        """In 0.6.0, `cluster start etcd` returns before it listens."""
        eventually("etcd answers", lambda: "etcd at " not in (self.status()["etcd_error"] or ""))

    def pid(self, name):
        return int((self.dir / f"{name}.pid").read_text().split()[0])

    def signal(self, name, number):
        os.kill(self.pid(name), number)

    def snapshot(self, name, copy):
        """Copies a running node's folder as a disk's snapshot would."""
        self.signal(name, signal.SIGSTOP)
        threads = f"{self.pid(name)}/task/*/stat"

        def frozen():
            with contextlib.suppress(OSError):
                return all(") T " in file.read_text() for file in Path("/proc").glob(threads))

        try:
            eventually(f"{name} is frozen", frozen)
            shutil.copytree(self.dir / name, self.dir / copy)
        finally:
            self.signal(name, signal.SIGCONT)

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)

    def down(self):
        self.run("cluster", "down", check=False)


@contextlib.contextmanager
def repeating(step):
    """Calls `step` in the background again and again."""
    stopping = threading.Event()

    def run():
        while not stopping.wait(0.01):
            step()

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join(PATIENCE_S)


class Payments(threading.Thread):
    """Inserts numbered rows through the primary, whichever it is, and remembers what it was told."""

    TABLE = "CREATE TABLE payments (id bigint PRIMARY KEY, amount bigint NOT NULL)"

    def __init__(self, conninfo, first_id=0):
        super().__init__(daemon=True)
        self.conninfo, self.next_id = conninfo, first_id
        self.acknowledged, self.refused, self.in_doubt = set(), set(), set()
        self.stopping = threading.Event()

    def __enter__(self):
        self.start()
        self.await_more()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.join(PATIENCE_S)

    def await_more(self, count=20):
        goal = len(self.acknowledged) + count
        eventually("more payments", lambda: len(self.acknowledged) >= goal)

    def run(self):
        while not self.stopping.wait(0.01):
            try:
                with connect(self.conninfo) as connection:
                    while not self.stopping.wait(0.001):
                        self.pay(connection)
            except psycopg.Error:
                continue

    def pay(self, connection):
        self.next_id += 1
        outcome = self.refused
        try:
            connection.execute("INSERT INTO payments VALUES (%s, 1)", [self.next_id])
            outcome = self.in_doubt
            connection.commit()
            outcome = self.acknowledged
        finally:
            outcome.add(self.next_id)

    def check(self, conninfo):
        stored = {row[0] for row in sql(conninfo, "SELECT id FROM payments")}
        assert self.acknowledged <= stored
        assert not self.refused & stored
