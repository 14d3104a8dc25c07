"""Formats of 0.6.0 that only some states have, and that the crashed shard in tests/stored lacks."""

import shutil

from harness import Payments

from tests.cluster.test_pins_and_marks import EXPIRE, back_up
from tests.cluster.test_second_repository import COUNT, complete
from tests.cluster.test_slots import PUBLISHED, create_slot
from tests.cluster.test_subscription_rollbacks import PAY, follow, pause
from tests.cluster.test_subscriptions import PAID, catch_up


def test_a_kept_backup_a_cut_and_a_sealed_finding_of_0_6_0_hold(sample, new_shard, folder):
    def recipe(shard):
        shard.sql(Payments.TABLE)
        kept, _, sound = (back_up(shard) for _ in range(3))
        shard.run("backup", "keep", kept)
        shard.run(*EXPIRE)
        damaged = back_up(shard)
        piece = min(shard.dir.glob(f"repo/backups/{damaged}/pages/*"))
        contents = bytearray(piece.read_bytes())
        contents[len(contents) // 2] ^= 1
        piece.unlink()
        piece.write_bytes(contents)
        assert "is damaged" in shard.refusal("backup", "verify", "--work-dir", folder)
        return kept, sound, damaged

    old = sample("0.6.0", recipe, key=True)
    kept, sound, damaged = old.noted
    assert all(list(old.repo().glob(place)) for place in ("kept/*", "findings/sealed/*", "reports/*"))
    shard = old.start()
    assert damaged in shard.run("backup", "report", check=False).stdout
    shard.run(*EXPIRE, check=False)
    assert {kept, sound} <= set(complete(shard))
    source = ("--from-repo", shard.dir / "repo", "--backup", kept)
    assert new_shard("copy").up(*source, standbys=0, settings=old.settings).sql(COUNT) == [(2,)]


def test_a_subscription_of_0_6_0_goes_on_where_it_stopped(sample):
    def recipe(subscriber, publisher):
        follow(subscriber, publisher)
        publisher.sql(PAY.format(1))
        pause(subscriber, publisher)
        publisher.sql(PAY.format(2))

    old = sample("0.6.0", recipe, shards=("subscriber", "publisher"))
    subscriber, source = old.start("subscriber"), old.start("publisher").conninfo()
    subscriber.sql(f"ALTER SUBSCRIPTION s CONNECTION $${source}$$; ALTER SUBSCRIPTION s ENABLE")
    catch_up(subscriber.conninfo(), source)
    assert subscriber.sql(PAID) == [(1, 1), (2, 1)]


def test_a_rollback_that_0_6_0_recorded_keeps_its_numbers_and_slots(sample):
    def recipe(shard):
        shard.sql(f"{PUBLISHED}; CREATE SEQUENCE ids")
        shard.run("restore-point", "good")
        create_slot(shard)
        [(highest,)] = shard.sql("SELECT max(nextval('ids')) FROM generate_series(1, 1500)")
        shard.await_archive()
        shard.run("cluster", "stop", "n1")
        shutil.rmtree(shard.dir / "n1")
        shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
        shard.run("rollback", "n1", "--yes")
        assert (shard.dir / "n1/given-numbers").exists()
        return highest

    old = sample("0.6.0", recipe)
    shard = old.start()
    assert shard.sql("SELECT nextval('ids') > %s", [old.noted]) == [(True,)]
    slots = shard.sql("SELECT slot_name, invalidation_reason FROM pg_replication_slots")
    assert slots == [("s", "history_changed")]
