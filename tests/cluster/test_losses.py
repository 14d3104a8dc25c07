"""No command takes a silent member or an unreadable repository for absent."""

import shutil
import signal

import harness
import pytest
from harness import Payments, eventually, position
from unwitnessed_member import add_behind_the_standbys_backs

PAID = "SELECT * FROM payments"


def start(shard, *names):
    for name in names:
        shard.run("cluster", "start", name)
        shard.await_state(name, "catching_up")


def empty_etcd(shard):
    shard.run("cluster", "stop", "etcd")
    shutil.rmtree(shard.dir / "etcd")
    shard.run("cluster", "start", "etcd")
    shard.await_etcd()


def leave_a_payment_to_the_archive(shard):
    shard.sql(Payments.TABLE)
    shard.await_replay()
    shard.kill("n3")
    eventually("n3 is out of the sync set", lambda: shard.status()["sync_set"] == ["n2"])
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.await_archive()
    shard.kill("n1", "n2")


def refuses_while_unmounted(shard, *words):
    repo = shard.dir / "repo"
    repo.rename(shard.dir / "disk")
    repo.mkdir()
    start(shard, "n3")
    assert "--without-repository" in shard.refusal(*words)
    repo.rmdir()
    (shard.dir / "disk").rename(repo)


def test_a_forced_failover_needs_the_archive_and_a_word_on_each_member(shard):
    leave_a_payment_to_the_archive(shard)
    refuses_while_unmounted(shard, "failover", "--accept-data-loss")
    assert "--without n2" in shard.refusal("failover", "--accept-data-loss", "--without", "n1")
    shard.run("failover", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    assert shard.primary() == "n3"
    assert shard.sql(PAID) == [(1, 5)]


def put_back_a_folder_that_lacks_two_archived_payments(lone_node):
    """Gives the chunks of the first."""
    lone_node.sql(Payments.TABLE)
    lone_node.await_archive()
    lone_node.snapshot("n1", "older")
    earlier = set(lone_node.dir.glob("repo/log/*/*/*"))
    lone_node.sql("INSERT INTO payments VALUES (1, 5)")
    lone_node.await_archive()
    chunks = set(lone_node.dir.glob("repo/log/*/*/*")) - earlier
    lone_node.sql("INSERT INTO payments VALUES (2, 5)")
    lone_node.await_archive()
    lone_node.run("cluster", "stop", "n1")
    shutil.rmtree(lone_node.dir / "n1")
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    return chunks


def test_the_election_after_a_forced_failover_that_crashed_takes_the_archive(lone_node):
    put_back_a_folder_that_lacks_two_archived_payments(lone_node)
    lone_node.run("cluster", "start", "n1", env={"TIDELINE_FAULTS": "election.claimed=crash"})
    lone_node.await_state("n1", "catching_up")
    lone_node.run("failover", "--accept-data-loss", check=False)
    lone_node.await_state("n1", "down")
    lone_node.run("cluster", "start", "n1")
    assert sorted(lone_node.sql(PAID, node=lone_node.primary())) == [(1, 5), (2, 5)]


@pytest.mark.parametrize("returns", [True, False])
def test_a_forced_failover_that_could_not_read_the_archive_does_not_give_it_up(lone_node, folder, returns):
    chunks = put_back_a_folder_that_lacks_two_archived_payments(lone_node)
    for chunk in chunks:
        chunk.rename(folder / chunk.name)
    start(lone_node, "n1")
    refusal = lone_node.refusal("failover", "--accept-data-loss")
    log = lone_node.dir / "n1.log"
    ended = log.read_text().count("election.ended")
    eventually(
        "the next election has an outcome",
        lambda: lone_node.status()["primary"] or log.read_text().count("election.ended") > ended + 1,
    )
    assert not lone_node.status()["primary"]
    assert "--without-repository" in refusal
    if returns:
        for chunk in chunks:
            (folder / chunk.name).rename(chunk)
    else:
        lone_node.run("failover", "--accept-data-loss", "--without-repository")
    assert sorted(lone_node.sql(PAID, node=lone_node.primary())) == ([(1, 5), (2, 5)] if returns else [])


def test_recovering_etcd_with_a_loss_keeps_what_was_archived(shard):
    leave_a_payment_to_the_archive(shard)
    empty_etcd(shard)
    words = ["recover-etcd", "--without", "n1", "--without", "n2", "--accept-data-loss"]
    refuses_while_unmounted(shard, *words)
    shard.run(*words)
    assert shard.primary() == "n3"
    assert shard.sql(PAID) == [(1, 5)]


def test_the_election_after_recovering_etcd_knows_that_the_second_repository_is_lost(new_shard, folder):
    (folder / "far").mkdir()
    shard = new_shard().up(settings=[harness.STEADY, f"second_repo={folder / 'far'}"])
    leave_a_payment_to_the_archive(shard)
    empty_etcd(shard)
    (folder / "far").rename(folder / "gone")
    start(shard, "n3")
    without = ("--without", "n1", "--without", "n2", "--without-second-repository")
    shard.run("recover-etcd", *without, "--accept-data-loss")
    assert shard.sql(PAID, node=shard.primary()) == [(1, 5)]


def test_recovering_etcd_misses_a_member_that_the_others_never_heard_of(new_shard):
    shard = new_shard().up(standbys=1)
    shard.sql(Payments.TABLE)
    shard.await_replay()
    shard.run("cluster", "stop", "n2")
    add_behind_the_standbys_backs(shard, "n3", "n2")
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.kill("n1", "n3")
    empty_etcd(shard)
    start(shard, "n2")
    assert "n3 does not answer" in shard.refusal("recover-etcd", "--without", "n1")
    assert "--accept-data-loss" in shard.refusal("recover-etcd", "--without", "n1", "--without", "n3")
    shard.run("cluster", "start", "n3")
    eventually(
        "n3 is heard", lambda: shard.run("recover-etcd", "--without", "n1", check=False).returncode == 0
    )
    shard.primary()
    assert shard.sql(PAID) == [(1, 5)]


def test_a_recovered_record_needs_the_node_with_the_best_log(new_shard):
    shard = new_shard().up(standbys=3)
    shard.run("pause")
    shard.sql(Payments.TABLE)
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": "election.before_claim=crash"})
    shard.await_state("n2", "standby")
    conninfo = shard.conninfo("n1")
    for name in ("n3", "n4"):
        shard.signal(name, signal.SIGSTOP)
    shard.await_sync_set("n2")
    # More than their sockets hold.
    harness.sql(conninfo, "INSERT INTO payments SELECT n, 1 FROM generate_series(1, 300000) n")
    shard.kill("n1")
    empty_etcd(shard)
    for name in ("n3", "n4"):
        shard.signal(name, signal.SIGCONT)
    words = ["recover-etcd", "--without", "n1"]
    eventually("a record", lambda: shard.run(*words, check=False) and shard.node("n2")["state"] == "down")
    eventually("it resumes", lambda: shard.run("resume", check=False).returncode == 0)
    eventually("a decision", lambda: shard.status()["primary"] or "the log of n2" in shard.reason("n3"))
    assert not shard.status()["primary"]
    shard.run("cluster", "start", "n2")
    assert shard.sql("SELECT count(*) FROM payments", node=shard.primary()) == [(300000,)]


def test_a_rollback_needs_every_member_stopped_and_all_log_archived(shard):
    shard.run("restore-point", "good")
    shard.signal("n2", signal.SIGSTOP)
    shard.kill("n1", "n3")
    shutil.rmtree(shard.dir / "n3")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n3")
    words = ["rollback", "n3", "--yes"]
    assert "n2 does not answer" in shard.refusal(*words)
    assert "n2 does not answer" in shard.refusal(*words, "--accept-data-loss")
    assert "n1 did not record a clean stop" in shard.refusal(*words, "--without", "n2")
    shard.kill("n2")
    assert "as far as" in shard.run(*words, "--without", "n2", "--accept-data-loss").stdout
    for name in ("n3", "n1"):
        shard.run("cluster", "start", name)
    assert shard.primary() == "n3"
    eventually("n1 serves", lambda: shard.standbys() == ["n1"])


def test_a_forced_failover_does_not_take_a_lost_timeline_for_the_archives_end(shard):
    shard.sql(Payments.TABLE)
    shard.await_replay()
    shard.await_archive()
    shard.run("cluster", "stop", "n3")
    shard.run("switchover", "--to", "n2")
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.run("backup", "create")
    shard.kill("n1", "n2")
    streams = list((shard.dir / "repo/log").glob(f"{2:016x}-*"))
    assert streams
    for stream in streams:
        stream.rename(shard.dir / stream.name)
    start(shard, "n3")
    assert "--without-repository" in shard.refusal("failover", "--accept-data-loss")
    for stream in streams:
        (shard.dir / stream.name).rename(stream)
    shard.run("failover", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    assert shard.primary() == "n3"
    assert shard.sql(PAID) == [(1, 5)]


def test_what_an_abandoned_history_archived_does_not_count_for_the_new_one(shard):
    shard.sql("CREATE TABLE ballast (body bytea)")
    shard.await_replay()
    shard.run("cluster", "stop", "n3")
    shard.sql("INSERT INTO ballast SELECT gen_random_bytes(1000) FROM generate_series(1, 5000)")
    saved = position(shard.status()["saved_lsn"])

    def archived_by_n2():
        holds = shard.node("n2").get("log", {}).get("held_by", [])
        return [position(hold["from_lsn"]) for hold in holds if hold["holder"] == "archive"]

    eventually("n2 hears that it is archived", lambda: archived_by_n2() >= [saved])
    shard.signal("n2", signal.SIGSTOP)
    shard.kill("n1")
    shutil.rmtree(shard.dir / "repo")
    start(shard, "n3")
    shard.run("failover", "--accept-data-loss", "--without-repository")
    shard.signal("n2", signal.SIGCONT)
    assert shard.primary() == "n3"
    eventually("n2 follows", lambda: shard.node("n2")["following"] == "n3")
    assert position(shard.status()["archived_lsn"]) <= position(shard.status()["saved_lsn"])
    assert position(shard.node("n2")["archived_lsn"]) <= position(shard.status()["saved_lsn"])


def test_recovering_etcd_does_not_leave_out_a_node_that_saved_alone(lone_node, spawn):
    lone_node.await_archive()
    stuck = {"TIDELINE_FAULTS": "follow.before_stream=sleep:600000"}
    adding = spawn("add", harness.PROGRAM, "node", "add", "n2", *lone_node.flags, env=stuck)
    eventually("n2 knows its shard", (lone_node.dir / "n2/shard.json").exists)
    adding.kill()
    (lone_node.dir / "repo").rename(lone_node.dir / "disk")
    lone_node.sql(Payments.TABLE)
    lone_node.kill("n1", "n2")
    empty_etcd(lone_node)
    start(lone_node, "n2")
    words = ["recover-etcd", "--without", "n1", "--without-repository"]
    eventually("a refusal", lambda: "--accept-data-loss" in lone_node.refusal(*words))


def test_recovering_etcd_keeps_a_rollback_that_no_node_has_started_on(shard):
    shard.sql(Payments.TABLE)
    shard.run("restore-point", "good")
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.await_archive()
    for name in ("n3", "n2", "n1"):
        shard.run("cluster", "stop", name)
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")
    empty_etcd(shard)
    start(shard, "n2", "n3")
    eventually("a refusal", lambda: "rollback" in shard.refusal("recover-etcd", "--without", "n1"))
    start(shard, "n1")
    eventually("n1 is heard", lambda: shard.run("recover-etcd", check=False).returncode == 0)
    assert shard.primary() == "n1"
    assert shard.sql(PAID) == []


def test_a_rollback_that_gives_up_unarchived_commits_leads(shard):
    shard.sql(Payments.TABLE)
    shard.run("restore-point", "good")
    (shard.dir / "repo").rename(shard.dir / "disk")
    shard.sql("INSERT INTO payments SELECT generate_series(1, 1000), 5")
    for name in ("n3", "n2", "n1"):
        shard.run("cluster", "stop", name)
    (shard.dir / "disk").rename(shard.dir / "repo")
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("cluster", "start", name)
    assert shard.primary() == "n1"
    assert shard.sql(PAID) == []
