"""No command takes a silent member or an unreadable repository for absent."""

import shutil
import signal

from harness import Payments, eventually

PAID = "SELECT * FROM payments"


def start(shard, *names):
    for name in names:
        shard.run("cluster", "start", name)
        shard.await_state(name, "catching_up")


def empty_etcd(shard):
    shard.run("cluster", "stop", "etcd")
    shutil.rmtree(shard.dir / "etcd")
    shard.run("cluster", "start", "etcd")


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
        shard.run("node", "remove", name)
    assert shard.primary() == "n3"
    assert shard.sql(PAID) == [(1, 5)]


def test_recovering_etcd_with_a_loss_keeps_what_was_archived(shard):
    leave_a_payment_to_the_archive(shard)
    empty_etcd(shard)
    words = ["recover-etcd", "--without", "n1", "--without", "n2", "--accept-data-loss"]
    refuses_while_unmounted(shard, *words)
    shard.run(*words)
    assert shard.primary() == "n3"
    assert shard.sql(PAID) == [(1, 5)]


def test_recovering_etcd_misses_a_member_that_the_others_never_heard_of(new_shard):
    shard = new_shard().up(standbys=1)
    shard.sql(Payments.TABLE)
    shard.await_replay()
    shard.run("cluster", "stop", "n2")
    shard.run("node", "add", "n3")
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
    assert shard.standbys() == ["n1"]
