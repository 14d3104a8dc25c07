import contextlib
import functools
import os
import shutil
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import harness
import lanes
import pytest
from harness import NO_HTTP_ANSWER, STEADY, LocalShard, eventually, require_tool, skip_outside_ci, tideline
from postgres import running_postgres
from real_shard import Machines
from samples import Sample
from stored_shards import STORED, start_on, unpack

from bench.tools import SCRATCH, free_ports, keep_logs, ports_returned

# Begun first, so that no long test is left to run alone at the end. See pytest's --durations.
LONGEST_FIRST = (
    "test_promises_hold_under_faults",
    "audit/test_audit.py",
    "test_either_version_leads_the_other",
    "tests/witness/",
    "test_repeatable_read_sees_its_own_writes",
    "test_torture.py",
    "test_machines.py",
    "test_etcd.py",
    "test_mending.py",
    "test_relays.py",
    "test_differential.py",
    "test_alerts.py",
    "test_model.py",
    "tests/cluster/",
)
FAILED = pytest.StashKey[bool]()


def pytest_addoption(parser):
    parser.addoption(
        "--lane", choices=[*filter(None, lanes.WORKERS_A_CORE)], help="see tests/support/lanes.py"
    )


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers(config):
    return lanes.workers_for(config.getoption("lane"))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if lane := config.getoption("lane"):
        config.hook.pytest_deselected(items=[item for item in items if lanes.lane_of(item.nodeid) != lane])
        items[:] = [item for item in items if lanes.lane_of(item.nodeid) == lane]

    def rank(item):
        matches = (index for index, name in enumerate(LONGEST_FIRST) if name in item.nodeid)
        return next(matches, len(LONGEST_FIRST))

    items.sort(key=rank)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Begins each failure with its cause, since only the start of a long report may be kept."""
    report = (yield).get_result()
    item.stash[FAILED] = report.failed or item.stash.get(FAILED, False)
    if report.failed and call.excinfo:
        first, *rest = call.excinfo.exconly().splitlines()
        cause = [first, *getattr(call.excinfo.value, "__notes__", []), *rest][:3]
        report.longrepr = "\n".join([*(line[:400] for line in cause), "", report.longreprtext])


def pytest_terminal_summary(terminalreporter):
    """Repeats each failure's own last lines, which the nodes' logs have pushed far from the end."""
    for report in [*terminalreporter.getreports("failed"), *terminalreporter.getreports("error")]:
        terminalreporter.section(f"last lines of {report.nodeid}", "-")
        for line in report.longreprtext.splitlines()[-12:]:
            terminalreporter.line(line[:300])


@pytest.fixture(autouse=True)
def ports():
    """Set up first, so a test's ports stay reserved until all its programs have stopped."""
    with ports_returned():
        yield


@contextlib.contextmanager
def own_run_dir(scratch):
    """In place of /run/tideline, where killed nodes would leave files, and copies of a shard would meet."""
    with (
        tempfile.TemporaryDirectory(prefix="tideline-run-", dir=scratch) as parent,
        pytest.MonkeyPatch.context() as patch,
    ):
        path = Path(parent, "run")  # A test may remove it, or put a file in its place.
        path.mkdir()
        for each in (parent, path):
            os.chmod(each, 0o1777)  # Some nodes run as another user.
        patch.setenv("TIDELINE_RUN_DIR", str(path))
        patch.setenv("TIDELINE_MARK_DIR", str(path))
        yield path


@pytest.fixture(scope="session", autouse=True)
def run_dirs():
    """For the fixtures that outlast a test."""
    with own_run_dir(SCRATCH):
        yield


@pytest.fixture(autouse=True)
def run_dir(request):
    """All that the machine knows of a single node's position, in memory and on disk."""
    with own_run_dir(lanes.scratch_for(request.node.nodeid)) as path:
        yield path


@pytest.fixture
def memory_dir(run_dir, monkeypatch):
    """A tmpfs whose marks and bequests restarted nodes find again. Name this before the shard's fixture."""
    with tempfile.TemporaryDirectory(prefix="tideline-run-", dir=lanes.MEMORY) as parent:
        path = Path(parent, "run")  # A test may remove it.
        monkeypatch.setenv("TIDELINE_RUN_DIR", str(path))
        monkeypatch.setattr(harness, "KEEPS_BEQUESTS", True)
        yield path


def keep_evidence(path):
    """A failure may never come again, so its files outlast the run."""
    kept = keep_logs(path)
    disk = shutil.disk_usage(kept)
    size = sum(file.lstat().st_blocks * 512 for file in path.rglob("*"))
    if disk.free > disk.total // 8 or size < 10**6:  # Many failures must not fill the disk, and cause more.
        subprocess.run(["cp", "--archive", "--one-file-system", "--sparse=always", path, kept / "folder"])
    return kept


@pytest.fixture
def folder(request):
    """Scratch space, where lanes.py says. If the test fails, its logs are shown and its files are kept."""
    path = Path(tempfile.mkdtemp(prefix="tideline-test-", dir=lanes.scratch_for(request.node.nodeid)))
    yield path
    holds = []
    for log in sorted([*path.glob("*.log"), *path.glob("*/*.log")]):
        text = log.read_text(errors="replace")
        print(f"--- {log.relative_to(path)}\n{text[-4000:]}")
        holds += [line for line in text.splitlines() if "worker.held" in line]
    if holds or request.node.stash.get(FAILED, False):
        kept = keep_evidence(path)
        (kept / "test").write_text(request.node.nodeid + "\n")
        print(f"--- Its files are kept in {kept}")
    shutil.rmtree(path)
    assert not holds, "a session kept its worker from others; see src/runtime/holds.h"


@pytest.fixture
def as_root():
    if os.geteuid() != 0:
        skip_outside_ci("it must run as root")


@pytest.fixture
def mount(folder):
    """Mounts file systems, which takes root. Ask for it before the shard, which is then torn down first."""
    points = []

    def make(point, *words):
        point.mkdir(parents=True)
        done = subprocess.run(["mount", *words, point], capture_output=True, text=True)
        if done.returncode != 0:
            skip_outside_ci(f"cannot mount such a file system: {done.stderr.strip()}")
        points.append(point)
        return point

    yield make
    for point in points:
        subprocess.run(["umount", "--lazy", point], check=True)


@pytest.fixture
def new_shard(folder):
    """Makes local shards that are not yet up, and stops them all afterwards."""
    shards = []

    def make(name="shard"):
        shards.append(LocalShard(folder / name))
        return shards[-1]

    yield make
    for shard in shards:
        shard.down()


@pytest.fixture
def shard(new_shard):
    """A primary and two standbys."""
    return new_shard().up()


@pytest.fixture
def steady_shard(new_shard):
    """The same, for a test in which no node is to be replaced for its silence."""
    return new_shard().up(settings=[STEADY])


@pytest.fixture
def lone_node(new_shard):
    """A shard without standbys."""
    return new_shard().up(standbys=0)


@pytest.fixture
def stored_node(folder, new_shard):
    """Starts a shard of one node on what an earlier release stored. See tests/stored/make_nodes.py."""
    return lambda name: start_on(new_shard(), unpack(STORED / f"nodes/{name}.tar.xz", folder / "stored"))


@pytest.fixture
def sample(request, folder, new_shard):
    """Gives what an earlier release stored for this test. See tests/support/samples.py."""
    return functools.partial(Sample, request.node.name, folder, new_shard)


@pytest.fixture
def machines(folder, spawn, request):
    """Three nodes with their own etcd, set up as on real machines. A parameter gives them settings."""
    settings = [setting.format(folder=folder) for setting in getattr(request, "param", [])]
    shard = Machines(folder, spawn, "ledger", settings)
    tideline(*shard.init, "--repo", folder / "repo")
    for node in ("n1", "n2", "n3"):
        shard.install(node)
    shard.start_all()
    return shard


@pytest.fixture
def postgres(folder):
    """The conninfo of a fresh PostgreSQL 18."""
    with running_postgres(folder / "postgres") as conninfo:
        yield conninfo


@pytest.fixture
def spawn(folder):
    """Starts programs in the background, and kills them afterwards."""
    processes = []

    def start(name, *command, env=None):
        with open(folder / f"{name}.log", "a") as log:
            environment = os.environ | (env or {})
            processes.append(
                subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=environment)
            )
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()


@pytest.fixture
def s3(folder, spawn):
    """A MinIO with the bucket `backups`. Gives the settings that reach it."""
    address = f"127.0.0.1:{free_ports(1)}"
    secret = folder / "s3-secret"
    secret.touch(0o600)
    secret.write_text("dummysecret123")
    (folder / "minio/backups").mkdir(parents=True)
    environment = {"MINIO_ROOT_USER": "dummykey", "MINIO_ROOT_PASSWORD": secret.read_text()}
    environment |= dict.fromkeys(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"], "off")
    flags = ["--address", address, "--certs-dir", folder / "minio-certs"]
    spawn("minio", require_tool("minio"), "server", *flags, folder / "minio", env=environment)

    def ready():
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return direct.open(f"http://{address}/minio/health/cluster").status == 200
        except NO_HTTP_ANSWER:
            return False

    eventually("MinIO is ready", ready)
    return [f"s3_endpoint=http://{address}", "s3_access_key=dummykey", f"s3_secret_key_file={secret}"]
