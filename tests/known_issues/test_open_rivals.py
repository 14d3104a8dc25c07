"""Open bugs in which nodes that were given up without hearing of it go on by themselves."""

import shutil
import signal

import harness
from harness import Payments, eventually
from known_issues import known_issue, shows_the_bug


def put_etcd_back(shard):
    shard.run("cluster", "stop", "etcd")
    shutil.rmtree(shard.dir / "etcd")
    (shard.dir / "snapshot").rename(shard.dir / "etcd")
    shard.run("cluster", "start", "etcd", check=False)


@known_issue("standbys that were given up while cut off elect, if they find an etcd with the old record")
def test_standbys_that_never_heard_of_their_removal_do_not_elect(steady_shard):
    shard = steady_shard
    shard.sql(Payments.TABLE)
    shard.await_sync_set("n2", "n3")
    shard.snapshot("etcd", "snapshot")
    primary = shard.conninfo("n1")
    remote = harness.Shard("--config", shard.dir / "n1.toml")  # So that a removal stops no process.
    for name in ("n2", "n3"):
        shard.signal(name, signal.SIGSTOP)
    try:
        for name in ("n2", "n3"):
            words = ("node", "remove", name, "--accept-one-copy")
            eventually("it is removed", lambda words=words: remote.run(*words, check=False).returncode == 0)
        harness.sql(primary, "INSERT INTO payments VALUES (1, 5)")
        shard.kill("n1")
        put_etcd_back(shard)
    finally:
        for name in ("n2", "n3"):
            shard.signal(name, signal.SIGCONT)
    eventually("a decision", lambda: shard.status()["primary"] or "etcd" in shard.reason("n2"))
    with shows_the_bug():
        assert not shard.status()["primary"]
