"""Streams, recovery and the commands' guards in a shard that is being upgraded."""

import shutil

from consumers import OPTIONS, read_transaction, replication
from harness import STEADY, Payments, eventually, running_release, sql
from postgres import running_postgres
from unarchived_writes import TABLE, crash

from tests.cluster.test_last_writes import PAID, PAY
from tests.cluster.test_recovery_with_lost_disks import await_copy_of_record, restart_beside_an_empty_etcd
from tests.cluster.test_second_repository import complete, secret
from tests.cluster.test_upgrade import LAST_RELEASE, restart
from tests.cluster.test_vetting import find_damage


def old_shard(new_shard, *settings, standbys=2):
    with running_release(LAST_RELEASE):
        return new_shard().up(standbys=standbys, settings=[STEADY, *settings])


def test_an_old_standby_serves_what_this_release_publishes(new_shard, folder):
    shard = old_shard(new_shard)
    restart(shard, "n2")
    shard.run("switchover", "--to", "n2")
    shard.await_state("n3", "standby")
    assert shard.node("n3")["version"] == LAST_RELEASE

    with running_postgres(folder / "other", "-c wal_level=logical") as other:
        for side in (shard.conninfo(), other):
            sql(side, f"{Payments.TABLE}; CREATE PUBLICATION feed FOR TABLE payments")
        sql(other, "INSERT INTO payments VALUES (1, 1)")
        shard.sql("SELECT pg_create_logical_replication_slot('books', 'pgoutput')")
        shard.sql(f"CREATE SUBSCRIPTION s CONNECTION '{other}' PUBLICATION feed")
        eventually("the shard has copied", lambda: shard.sql("TABLE payments"))

    [(end,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    shard.sql(f"SELECT tideline_await_lsn('{end}')", node="n3")
    assert shard.sql("SELECT 1 FROM pg_publication_namespace", node="n3") == []
    with replication(shard.conninfo("n3")) as cursor:
        cursor.start_replication("books", options=OPTIONS)
        assert read_transaction(cursor)[0] == [1]


def test_etcd_is_recovered_beside_an_old_node_and_an_empty_folder(new_shard):
    shard = old_shard(new_shard)
    shard.sql(TABLE)
    shard.await_archive()
    await_copy_of_record(shard, "n1", '"sync_set":["n2","n3"]')
    paid = shard.sql(PAY)
    shard.run("cluster", "stop", "etcd")
    crash(shard, "n3", "n2", "n1")
    shutil.copy(shard.dir / "n1/shard.json", shard.dir / "n2")  # As if it had just read etcd.
    restart_beside_an_empty_etcd(shard, ["n2", "n3"], emptied=["n3"])
    with running_release(LAST_RELEASE):
        shard.run("cluster", "start", "n1")
    shard.await_state("n1", "catching_up")
    done = shard.heard("recover-etcd")
    assert done.returncode == 0, done.stderr
    assert shard.sql(PAID, node=shard.primary()) == paid


def test_no_command_leaves_old_nodes_with_one_copy(new_shard):
    shard = old_shard(new_shard)
    shard.sql(Payments.TABLE)
    shard.await_replay()
    shard.run("resync", "n2")
    shard.await_state("n2", "standby")
    shard.await_sync_set("n2", "n3")
    shard.kill("n3")
    for command in ("node remove n2", "node bar n2", "node replace n2 n2"):
        assert "all the data" in shard.refusal(*command.split())
    shard.run("node", "remove", "n3")
    shard.run("node", "remove", "n2", "--accept-one-copy")


def test_the_old_expiry_heeds_damage_that_this_release_found_in_an_encrypted_repository(new_shard, folder):
    shard = old_shard(new_shard, f"repo_key_file={secret(folder, 'key')}", standbys=0)
    *_, sound, _ = find_damage(shard)
    with running_release(LAST_RELEASE):
        shard.run("backup", "expire", "--keep", 1, "--grace", "0s")
    assert complete(shard) == [sound]


def test_old_roles_keep_their_rights_and_their_settings(new_shard):
    shard = old_shard(new_shard, standbys=0)
    shard.sql(
        "CREATE TABLE t (id int PRIMARY KEY, n int);"
        "CREATE USER app PASSWORD 'dummy' IN ROLE pg_write_all_data;"
        "GRANT SELECT, INSERT ON t TO app; ALTER ROLE app SET pg_stat_statements.track = 'off';"
        "CREATE FUNCTION one() RETURNS int SET pg_stat_statements.track = 'none' LANGUAGE sql AS 'SELECT 1'"
    )
    upsert = "INSERT INTO t VALUES (1, one()) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING n"
    assert sql(f"{shard.conninfo()} user=app password=dummy", upsert) == [(1,)]
    restart(shard, "n1")
    shard.primary()
    assert sql(f"{shard.conninfo()} user=app password=dummy", upsert) == [(2,)]
