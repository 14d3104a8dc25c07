"""Open bugs in which nothing shows that the last writes are gone."""

import contextlib
import shutil

from harness import eventually, sql
from known_issues import known_issue, shows_the_bug

TABLE = "CREATE TABLE payments (id bigserial PRIMARY KEY, memo text)"
PAY = "INSERT INTO payments (memo) VALUES ('the last payment') RETURNING id"
PAID = "SELECT id FROM payments"


def crash(shard, *names):
    shard.kill(*names)
    for name in names:
        shard.await_state(name, "down")
        shard.run("cluster", "stop", name)


@contextlib.contextmanager
def repository_away(shard):
    shard.await_archive()
    (shard.dir / "repo").rename(shard.dir / "away")
    yield
    (shard.dir / "away").rename(shard.dir / "repo")


def pay_and_lose_power(lone_node, run_dir):
    conninfo = lone_node.conninfo()
    with repository_away(lone_node):
        paid = sql(conninfo, PAY)
        crash(lone_node, "n1")
    for file in run_dir.iterdir():
        file.unlink()
    return paid


def write_without_n3_and_crash(shard, statement):
    shard.sql(TABLE)
    shard.await_replay()
    crash(shard, "n3")
    shard.await_sync_set("n2")
    conninfo = shard.conninfo("n1")
    with repository_away(shard):
        answer = sql(conninfo, statement)
        crash(shard, "n2", "n1")
    return answer


def damage_payment(data_folder):
    [segment] = [file for file in data_folder.glob("log/*.log") if b"the last payment" in file.read_bytes()]
    segment.write_bytes(segment.read_bytes().replace(b"the last payment", b"the lost payment"))


def leads_after_a_start(lone_node, doubt):
    lone_node.run("cluster", "start", "n1")
    eventually("a decision", lambda: lone_node.status()["primary"] or doubt in lone_node.reason("n1"))
    return lone_node.status()["primary"]


@known_issue("after a power cut, damage to a single node's last flush passes for a torn write")
def test_a_single_node_notices_damage_to_its_last_flush(lone_node, run_dir):
    lone_node.sql(TABLE)
    paid = pay_and_lose_power(lone_node, run_dir)
    damage_payment(lone_node.dir / "n1")
    leads = leads_after_a_start(lone_node, "damaged")
    with shows_the_bug():
        assert not leads or lone_node.sql(PAID) == paid


@known_issue("after a reboot, a single node leads on an older copy of its folder")
def test_a_single_node_notices_an_older_folder_after_a_reboot(lone_node, run_dir):
    lone_node.sql(TABLE)
    lone_node.await_archive()
    lone_node.snapshot("n1", "older")
    paid = pay_and_lose_power(lone_node, run_dir)
    shutil.rmtree(lone_node.dir / "n1")
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    leads = leads_after_a_start(lone_node, "older copy")
    with shows_the_bug():
        assert not leads or lone_node.sql(PAID) == paid


@known_issue("under `failover --without`, damage at the end of a standby's log passes for a torn write")
def test_a_failover_without_the_primary_keeps_a_write_that_a_standby_has_damaged(steady_shard):
    shard = steady_shard
    paid = write_without_n3_and_crash(shard, PAY)
    damage_payment(shard.dir / "n2")
    for name in ("n2", "n3"):
        shard.run("cluster", "start", name, check=False)
    eventually("n2 has read its log", lambda: shard.reason("n2"))
    shard.await_state("n3", "catching_up")
    went_on = shard.run("failover", "--without", "n1", check=False).returncode == 0
    stored = went_on and shard.sql(PAID, node=shard.primary())
    with shows_the_bug():
        assert not went_on or stored == paid


@known_issue("after an accepted loss, sequences repeat numbers although the lost log has returned")
def test_a_sequence_passes_the_numbers_of_lost_log_that_has_returned(steady_shard):
    shard = steady_shard
    draw = "INSERT INTO payments (memo) SELECT '' FROM generate_series(1, 3000) RETURNING id"
    given = write_without_n3_and_crash(shard, draw)
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("cluster", "start", name)
    shard.run("status", "--wait", "90s")
    repeated = len(set(given) & set(shard.sql(draw)))
    with shows_the_bug():
        assert repeated == 0
