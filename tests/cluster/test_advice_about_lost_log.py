"""A refusal for log that nobody can put back names a way that works."""

from harness import Payments, eventually
from test_second_repository import SMALL_LOG, await_second, pay, write_until_present_log_is_deleted


def pay_in_chunks(shard, *ids):
    for each in ids:
        pay(shard, each)
        shard.await_archive()


def test_a_rollback_over_expired_log_does_not_ask_for_it_back(lone_node):
    shard = lone_node
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    [(kept, end)] = [(each["id"], each["end_lsn"]) for each in shard.json("backup", "list")]
    shard.run("backup", "keep", kept)
    pay_in_chunks(shard, 1, 2)
    expired = shard.status()["saved_lsn"]
    pay_in_chunks(shard, 3)
    shard.run("backup", "create")
    shard.run("backup", "expire", "--keep", "1")
    assert f"--to-lsn {end}" in shard.heard("rollback", "--to-lsn", expired, "--yes").stderr
    refusal = shard.heard("rollback", "--backup", kept, "--to-lsn", end, "--yes").stderr
    assert "has expired" in refusal and "put that object back" not in refusal


def test_an_expired_timeline_does_not_ask_for_a_new_backup(lone_node):
    shard = lone_node
    shard.sql(Payments.TABLE)
    pay_in_chunks(shard, 1)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    shard.sql("INSERT INTO payments SELECT g, 1 FROM generate_series(2, 20000) g")
    assert shard.heard("rollback", "--to-name", "good", "--yes").returncode == 0
    shard.primary()
    shard.run("backup", "create")
    shard.run("backup", "expire", "--keep", "1", "--grace", "0s")
    assert "cannot be restored" in shard.refusal("restore", "--timeline", "1", "--dry-run")


def test_a_gap_in_the_second_that_the_first_cannot_fill_ends_with_expiry(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=[*SMALL_LOG, f"second_repo={folder / 'far'}"])
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    await_second(shard)

    def chunks():
        return {*folder.glob("far/log/*/*/*"), *shard.dir.glob("repo/log/*/*/*")}

    earlier = chunks()
    pay_in_chunks(shard, 1)
    await_second(shard)
    lost = chunks() - earlier
    write_until_present_log_is_deleted(shard)
    for chunk in lost:
        chunk.unlink(missing_ok=True)
    shard.run("backup", "create")
    await_second(shard)
    verify = ("backup", "verify", "--second", "--work-dir", folder)
    assert "`tideline backup expire`" in shard.refusal(*verify)

    def passes():
        for which in ([], ["--second"]):
            shard.run("backup", "expire", "--keep", "1", *which, check=False)
        return shard.run(*verify, check=False).returncode == 0

    eventually("the gap has expired", passes)
