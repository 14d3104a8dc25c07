"""Neither a fresh copy of the repository nor two wrong clocks are believed."""

import contextlib
import errno
import re
import shutil

import pytest
from harness import PROGRAM, STEADY, Payments, eventually, position
from s3_stand_in import Objects, StandIn

from tests.torture.disk import Disk
from tests.torture.machines import SHIM

DAY_S = 24 * 3600


def snapshot(repo, copy):
    def copied():
        shutil.rmtree(copy, ignore_errors=True)
        with contextlib.suppress(shutil.Error):  # An object that was being stored got its name meanwhile.
            return shutil.copytree(repo, copy)

    return eventually("it is copied", copied)


@pytest.mark.parametrize("runner", ["n1", "n2"])
def test_a_copy_of_the_repository_that_lacks_a_backup_is_stale_at_once(new_shard, folder, spawn, runner):
    shard = new_shard().up(standbys=1, settings=[STEADY, "archive_interval=10min"])  # So pulses are rare.
    repo = shard.dir / "repo"
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    eventually("the primary has counted", lambda: list(repo.glob("tally/0*")))
    snapshot(repo, folder / "older")
    shard.run("backup", "create", "--from", runner)
    repo.rename(folder / "real")
    (folder / "older").rename(repo)
    earlier = set(repo.glob("backups/*/pages"))
    command = spawn("backup", PROGRAM, "backup", "create", *shard.flags)

    def refused():
        logs = "".join(log.read_text() for log in shard.dir.glob("n?.log"))
        return re.search("backup.interrupted.*an old copy", logs)

    eventually("it is refused, or ends", lambda: refused() or command.poll() is not None)
    assert refused() and set(repo.glob("backups/*/pages")) == earlier


def test_a_time_is_refused_though_primary_and_restore_are_over_a_week_behind(lone_node):
    lone_node.sql(Payments.TABLE)
    lone_node.run("cluster", "stop", "n1")
    with contextlib.closing(Disk(lone_node.dir / "n1", str(lone_node.dir / "repo"), SHIM)) as machine:
        lone_node.run("cluster", "start", "n1", env=machine.environment)
        lone_node.primary()
        # The true time lies ahead of this machine's, since certificates are not valid before they are made.
        machine["clock_seconds"] = true_time = 8 * DAY_S
        lone_node.sql("INSERT INTO payments VALUES (1, 1)")
        for minute in (2, 3, 4):  # The clock falls back, and then minutes pass.
            lone_node.await_archive()
            machine["clock_seconds"] = 60 * (minute - 10)
            lone_node.sql("INSERT INTO payments VALUES (%s, 1)", [minute])
            lone_node.run("backup", "create")
        machine["clock_seconds"] += 60
        # Eight days before the first payment was made.
        moment = lone_node.sql("SELECT clock_timestamp()")[0][0].isoformat()
        machine["clock_seconds"] += 60
        lone_node.sql("INSERT INTO payments VALUES (5, 1)")
        lone_node.await_archive()
        lone_node.run("cluster", "stop", "n1")
        restore = ("restore", "--to-time", moment, "--into")
        machine["clock_seconds"] = true_time
        control = lone_node.run(*restore, lone_node.dir / "control", env=machine.environment, check=False)
    assert "clock was stepped" in control.stderr
    done = lone_node.run(*restore, lone_node.dir / "restored", check=False)
    assert "clock was stepped" in done.stderr


def finds_an_old_copy(shard):
    return any("an old copy" in each for each in shard.status()["problems"])


def add_ballast(shard):
    shard.sql("INSERT INTO ballast SELECT gen_random_bytes(1000) FROM generate_series(1, 12000)")


def restorable_to(shard):
    return position((shard.status()["restorable"] or {}).get("to_lsn", "0/0"))


def await_checkpoint(shard, name, goal):
    eventually("a checkpoint", lambda: position(shard.node(name)["redo_lsn"] or "0/0") >= goal)


def log_start(shard, name):
    return position((shard.node(name).get("log") or {}).get("start_lsn") or "0/0")


@pytest.mark.parametrize("ending", ["stop", "switchover", "crash", "new node"])
def test_log_that_went_into_a_stale_copy_outlives_its_primarys_term(new_shard, folder, ending):
    shard = new_shard().up(settings=[STEADY, "redo_time=1s"])
    repo, stale = shard.dir / "repo", shard.dir / "repo.decoy"
    shard.sql("CREATE TABLE ballast (body bytea)")
    shard.run("backup", "create")
    stale.mkdir()
    shutil.copy(repo / "repository", stale)
    shard.run("cluster", "stop", "n2")
    with contextlib.closing(Disk(shard.dir / "n2", str(repo), SHIM)) as machine:
        shard.run("cluster", "start", "n2", env=machine.environment)
        shard.await_state("n2", "standby")
        shard.run("switchover", "--to", "n2")
        shard.await_archive()
        if ending == "new node":  # Else it would replay the whole log.
            shard.sql("CREATE TABLE earlier (body bytea)")
            shard.sql("INSERT INTO earlier SELECT gen_random_bytes(1000) FROM generate_series(1, 4000)")
            eventually("log is freed", lambda: log_start(shard, "n2") > 0)

        # This draws out the moment in which only the primary knows that the place is stale.
        machine["repository_elsewhere"] = 1
        eventually("it knows", lambda: finds_an_old_copy(shard))
        real = snapshot(repo, folder / "real")
        add_ballast(shard)
        shard.await_archive()
        shard.await_replay()
        goal = shard.saved()
        repo.rename(folder / "copy")
        shutil.copytree(stale, repo)

        if ending == "stop":
            shard.run("cluster", "down")
        elif ending == "new node":  # Its log begins past what the repository lacks.
            await_checkpoint(shard, "n2", goal)
            shard.run("node", "add", "n4")
            shard.run("switchover", "--to", "n4")
            shard.run("cluster", "down")
            shard.run("cluster", "up")
            shard.sql("CREATE TABLE later (id int)")
            later = shard.saved()
            for name in ("n1", "n2", "n3"):
                await_checkpoint(shard, name, later)
        else:
            shard.run("switchover", "--to", "n1") if ending == "switchover" else shard.kill("n2")
            await_checkpoint(shard, shard.primary(other_than="n2"), goal)
        repo.rename(folder / "stale")
        real.rename(repo)
        machine["repository_elsewhere"] = 0
        shard.run("cluster", "up")
        eventually("the log is back", lambda: restorable_to(shard) >= goal)
        shard.down()
    restored = new_shard("restored").up("--from-repo", repo, standbys=0)
    assert restored.sql("SELECT count(*) FROM ballast") == [(12000,)]


def test_a_full_disk_frees_no_log_that_a_copy_could_make_it_miss(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=["redo_time=1s"])
    repo = shard.dir / "repo"
    shard.sql("CREATE TABLE ballast (body bytea)")
    shard.run("backup", "create")
    shard.run("cluster", "stop", "n1")
    with contextlib.closing(Disk(shard.dir / "n1", str(repo), SHIM)) as machine:
        shard.run("cluster", "start", "n1", env=machine.environment)
        shard.primary()
        machine["repository_errno"] = errno.EIO
        add_ballast(shard)
        goal = shard.saved()
        await_checkpoint(shard, "n1", goal)
        copy = snapshot(repo, folder / "copy")
        machine["disk_full"] = 1
        machine["repository_errno"] = 0
        eventually("log is freed", lambda: log_start(shard, "n1") > goal // 2)
        shard.kill("n1")
        shard.run("cluster", "stop", "n1")
    repo.rename(folder / "real")
    copy.rename(repo)
    log = shard.dir / "n1.log"
    earlier = len(log.read_text())
    shard.run("cluster", "start", "n1")
    outcomes = re.compile("waiting for the repository|is an old copy|archive.gap")
    outcome = eventually("it is refused, or used", lambda: outcomes.search(log.read_text(), earlier))
    assert outcome[0] != "archive.gap"
    repo.rename(copy)
    (folder / "real").rename(repo)
    eventually("the archive is whole", lambda: restorable_to(shard) >= goal)


def count_in(objects):
    return max((int(key[-16:], 16) for key in list(objects) if key.startswith("ledger/tally/0")), default=0)


class SwappedAtACount(Objects):
    """A copy takes its place just as an even count arrives, once it is several counts old."""

    copy_to_come = swapped_at = None

    def copy_within(self, source, key):
        if self.copy_to_come and key.startswith("ledger/tally/0"):
            count = int(key[-16:], 16)
            if count % 2 == 0 and count > count_in(self.copy_to_come) + 3:
                copy, self.copy_to_come = self.copy_to_come, None
                for later in set(self).difference(copy):
                    self.pop(later, None)
                self.update(copy)
                self.swapped_at = count
        return super().copy_within(source, key)


def test_an_old_copy_that_receives_a_count_stays_old(new_shard, folder):
    key = folder / "key"
    key.touch(0o600)
    key.write_text('{"AccessKeyId": "dummy", "SecretAccessKey": "dummy"}')
    with StandIn() as bucket:
        bucket.objects = objects = SwappedAtACount()
        settings = [f"s3_endpoint=http://localhost:{bucket.server_port}", f"s3_credentials_file={key}"]
        shard = new_shard().up("--repo", "s3://backups/ledger", standbys=0, settings=settings)
        eventually("the primary has counted", lambda: count_in(objects) > 1)
        objects.copy_to_come = objects.copy()
        swapped_at = eventually("the copy is in place", lambda: objects.swapped_at)

        def counts_on():
            return count_in(objects) > swapped_at + 1

        eventually("it is refused, or used", lambda: counts_on() or finds_an_old_copy(shard))
        shard.down()
        assert not counts_on()


def test_a_single_node_that_cannot_read_its_count_waits_for_a_word(lone_node):
    lone_node.sql(Payments.TABLE)
    lone_node.run("backup", "create")
    lone_node.run("cluster", "stop", "n1")
    (lone_node.dir / "n1/repository-tally").write_text("damaged")
    lone_node.run("cluster", "start", "n1")
    eventually("it says why", lambda: "`repository-tally`" in " ".join(lone_node.status()["problems"]))
    lone_node.run("backup", "init")
    lone_node.primary()
    lone_node.sql("INSERT INTO payments VALUES (1, 1)")
    lone_node.await_archive()
