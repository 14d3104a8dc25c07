"""etcd is lost or goes back, together with the only folder that knew of a change of members."""

import os
import shutil
from unittest import mock

import harness
import pytest
from harness import STEADY, eventually
from test_last_writes import PAID, PAY
from test_older_etcd import leader_or_reason, snapshot_etcd
from test_recovery_with_lost_disks import await_copy_of_record, restart_beside_an_empty_etcd
from unarchived_writes import TABLE, crash
from unwitnessed_member import add_behind_the_standbys_backs


def refusal_of_recovery(shard, *words):
    done = shard.heard("recover-etcd", *words)
    assert done.returncode == 1, done
    return done.stderr


# A primary also writes log of its own accord, and an archive that had any would be the first witness.
ARCHIVE_NOTHING = {"TIDELINE_FAULTS": "archive.before_chunk=fail"}


def stop_the_standby_of_a_pair(new_shard):
    with mock.patch.dict(os.environ, ARCHIVE_NOTHING):
        shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.sql(TABLE)
    eventually("the repository takes writes", lambda: list(shard.dir.glob("repo/log/*")))
    await_copy_of_record(shard, "n2", '"sync_set":["n2"]')
    shard.run("cluster", "stop", "n2")
    return shard


def pay_and_crash(shard, *names):
    paid = shard.sql(PAY, node="n1")
    crash(shard, *names)
    return paid


def test_the_repository_shows_a_newcomer_that_the_recovery_does_not_know(new_shard):
    shard = stop_the_standby_of_a_pair(new_shard)
    add_behind_the_standbys_backs(shard, "n3", "n2", env=ARCHIVE_NOTHING)
    paid = pay_and_crash(shard, "n1", "n3")
    restart_beside_an_empty_etcd(shard, ["n2"])
    refusal = refusal_of_recovery(harness.Shard("--config", shard.dir / "n2.toml"), "--without", "n1")
    assert "the repository recalls a change of members" in refusal

    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    assert shard.heard("recover-etcd", "--without", "n1").returncode == 0
    assert shard.sql(PAID, node=shard.primary()) == paid


@pytest.mark.parametrize("witness", ["the machine of n1", "the repository"])
def test_a_removal_is_recalled_beside_an_empty_folder(new_shard, run_dir, witness):
    shard = stop_the_standby_of_a_pair(new_shard)
    harness.Shard("--config", shard.dir / "n1.toml").run("node", "remove", "n2", "--accept-one-copy")
    pay_and_crash(shard, "n1")
    shutil.rmtree(run_dir if witness == "the repository" else shard.dir / "repo/notices", ignore_errors=True)
    restart_beside_an_empty_etcd(shard, ["n1", "n2"], emptied=["n1"])
    assert f"{witness} recalls a change of members" in refusal_of_recovery(shard)

    assert shard.heard("recover-etcd", "--accept-data-loss").returncode == 0
    shard.sql(PAY, node=shard.primary())


def remove_and_put_the_primary_back(new_shard, run_dir):
    """Leaves all off, and etcd empty. Only the repository knows of the removal."""
    shard = stop_the_standby_of_a_pair(new_shard)
    shard.snapshot("n1", "older")
    harness.Shard("--config", shard.dir / "n1.toml").run("node", "remove", "n2", "--accept-one-copy")
    paid = pay_and_crash(shard, "n1")
    shard.run("cluster", "stop", "etcd")
    for lost in (run_dir, shard.dir / "n1", shard.dir / "etcd"):
        shutil.rmtree(lost)
    (shard.dir / "older").rename(shard.dir / "n1")
    return shard, paid


def start_the_pair(shard):
    for name in ("etcd", "n1", "n2"):
        shard.run("cluster", "start", name, check=False)
    for name in ("n1", "n2"):
        shard.await_state(name, "catching_up")
    shard.await_etcd()


def hide_the_notices(shard):
    notices = shard.dir / "repo/notices"
    notices.rename(shard.dir / "notices")
    notices.symlink_to(notices)  # So that only this listing fails.
    return notices


def test_a_recovery_takes_no_unread_notices_for_none(new_shard, run_dir):
    shard, _ = remove_and_put_the_primary_back(new_shard, run_dir)
    hide_the_notices(shard)
    start_the_pair(shard)
    assert "may know of later members, and cannot be read" in refusal_of_recovery(shard)


def grow_and_put_the_first_machine_back(new_shard, run_dir):
    """Leaves that machine off. n2 runs on, and has a payment that is not archived."""
    shard = new_shard().up(standbys=0, settings=["archive_interval=10min"])
    shard.run("pause")
    shard.sql(TABLE)
    shard.run("restore-point", "archived")
    snapshot_etcd(shard)
    marks = {mark: mark.read_bytes() for mark in run_dir.glob("*.mark")}
    shard.snapshot("n1", "older")
    shard.run("node", "add", "n2")
    shard.await_sync_set("n2")
    paid = shard.sql(PAY)
    eventually("n2 shows it", lambda: shard.sql(PAID, node="n2") == paid)
    crash(shard, "n1")
    shard.run("cluster", "stop", "etcd")
    for name, copy in (("n1", "older"), ("etcd", "snapshot")):
        shutil.rmtree(shard.dir / name)
        (shard.dir / copy).rename(shard.dir / name)
    for mark in run_dir.iterdir():
        mark.unlink()
    for mark, content in marks.items():
        mark.write_bytes(content)
    return shard, paid


def test_the_repository_shows_that_a_single_node_has_grown(new_shard, run_dir):
    shard, paid = grow_and_put_the_first_machine_back(new_shard, run_dir)
    for name in ("etcd", "n1"):
        shard.run("cluster", "start", name, check=False)
    assert not leader_or_reason(shard, "n1", "newer shard record")
    standby = harness.Shard("--config", shard.dir / "n2.toml")
    assert standby.heard("recover-etcd").returncode == 0
    assert shard.sql(PAID, node=shard.primary()) == paid


def test_a_single_node_takes_no_unread_notices_for_none(new_shard, run_dir):
    shard, _ = grow_and_put_the_first_machine_back(new_shard, run_dir)
    notices = hide_the_notices(shard)
    for name in ("etcd", "n1"):
        shard.run("cluster", "start", name, check=False)
    assert not leader_or_reason(shard, "n1", "has not gained a member")
    (shard.dir / "link").symlink_to(shard.dir / "notices")
    (shard.dir / "link").replace(notices)
    assert not leader_or_reason(shard, "n1", "newer shard record")


def test_a_recovery_does_not_choose_between_two_histories(new_shard, run_dir):
    shard, paid = grow_and_put_the_first_machine_back(new_shard, run_dir)
    shutil.rmtree(shard.dir / "repo/notices", ignore_errors=True)  # As if it had been away then.
    for name in ("etcd", "n1"):
        shard.run("cluster", "start", name, check=False)
    shard.await_state("n1", "primary")
    standby = harness.Shard("--config", shard.dir / "n2.toml")
    assert "n2 has saved writes that n1 lacks" in refusal_of_recovery(standby)
    shard.run("cluster", "stop", "n1")
    done = standby.heard("recover-etcd", "--without", "n1")
    assert done.returncode == 0, done.stderr
    assert shard.sql(PAID, node=shard.primary()) == paid
