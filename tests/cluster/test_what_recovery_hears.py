"""`recover-etcd` takes no repository that is slow or away for empty, nor a log that is not yet open."""

import shutil
import threading

import pytest
from etcd_gateway import etcd_gateway
from harness import PATIENCE_S, STEADY, eventually
from test_last_writes import PAID, PAY
from test_recovery_after_changes_of_members import remove_and_put_the_primary_back
from test_recovery_with_lost_disks import await_copy_of_record
from unarchived_writes import TABLE, crash, repository_away


def empty_etcd(shard):
    shard.run("cluster", "stop", "etcd")
    shutil.rmtree(shard.dir / "etcd")
    shard.run("cluster", "start", "etcd")


def decision(shard, *words):
    """The command's success, or its first refusal that is not for a process that is just starting."""

    def attempt():
        done = shard.run("recover-etcd", *words, check=False)
        flags = ("--accept-data-loss", "--without-repository")
        return (done.returncode == 0 or any(flag in done.stderr for flag in flags)) and done

    return eventually("a decision", attempt)


def test_a_recovery_without_the_repository_passes_over_no_removal(new_shard, run_dir):
    shard, _ = remove_and_put_the_primary_back(new_shard, run_dir)
    (shard.dir / "repo").rename(shard.dir / "away")
    for name in ("etcd", "n1", "n2"):
        shard.run("cluster", "start", name, check=False)
    assert "pass --without-repository" in decision(shard).stderr
    (shard.dir / "away").rename(shard.dir / "repo")
    assert "the repository recalls a change of members" in decision(shard).stderr


@pytest.mark.parametrize("restarts", [False, True])
def test_a_sound_shard_recovers_without_the_repository(new_shard, restarts):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.sql(TABLE)
    await_copy_of_record(shard, "n2", '"sync_set":["n2"]')
    with repository_away(shard):
        paid = shard.sql(PAY)
        empty_etcd(shard)
        if restarts:
            crash(shard, "n1", "n2")
            for name in ("n1", "n2"):
                shard.run("cluster", "start", name, check=False)
        done = decision(shard, *(["--without-repository"] if restarts else []))
        assert done.returncode == 0, done.stderr
        assert shard.sql(PAID, node=shard.primary()) == paid


def test_a_recovery_hears_a_slow_archive(lone_node):
    lone_node.sql(TABLE)
    lone_node.await_archive()
    await_copy_of_record(lone_node, "n1", '"primary":"n1"')
    lone_node.snapshot("n1", "older")
    lone_node.sql(PAY)
    lone_node.await_archive()
    crash(lone_node, "n1")
    shutil.rmtree(lone_node.dir / "n1")
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    empty_etcd(lone_node)
    lone_node.run("cluster", "start", "n1", check=False, env={"TIDELINE_FAULTS": "repo.store=sleep:500"})
    assert "the archive holds saved writes" in decision(lone_node).stderr


def test_a_recovery_waits_until_its_node_has_opened_its_log(lone_node):
    lone_node.sql(TABLE)
    lone_node.await_archive()
    lone_node.run("cluster", "stop", "n1")
    empty_etcd(lone_node)
    lone_node.run("cluster", "start", "n1", check=False, env={"TIDELINE_FAULTS": "file.sync=sleep:1000"})
    done = decision(lone_node)
    crash(lone_node, "n1")  # A clean stop would take long.
    assert done.returncode == 0, done.stderr


def test_a_recovery_whose_write_got_no_answer_sees_that_it_counted(lone_node):
    lone_node.sql(TABLE)
    paid = lone_node.sql(PAY)
    await_copy_of_record(lone_node, "n1", '"primary":"n1"')
    lone_node.run("cluster", "stop", "n1")
    empty_etcd(lone_node)
    lone_node.await_etcd()
    recovered, claimed = threading.Event(), threading.Event()

    def passes(answer):
        if b'"succeeded":true' not in answer:
            return True
        if recovered.is_set():
            claimed.set()
            return True
        recovered.set()
        claimed.wait(PATIENCE_S)
        return False

    with etcd_gateway(lone_node, passes) as gateway:
        settings = ("--set", f"etcd_endpoints={gateway}", "--set", "etcd_peers=")
        lone_node.run("cluster", "start", "n1", *settings, check=False)
        eventually("it misses the record", lambda: "recover-etcd" in lone_node.reason("n1"))
        lone_node.run("recover-etcd")
        assert recovered.is_set()
        assert lone_node.sql(PAID, node=lone_node.primary()) == paid
