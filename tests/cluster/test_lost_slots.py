"""A slot keeps its log in every repository, or else shows that it is lost."""

from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest
from consumers import replication
from harness import eventually, position
from test_second_repository_mishaps import restart_with
from test_slots import (
    FILL,
    PUBLISHED,
    assert_lost_and_replaceable,
    create_slot,
    first_transaction,
    of_slot,
    refusal,
)


def test_a_rollback_keeps_the_younger_slots_as_lost(steady_shard):
    shard = steady_shard
    shard.sql(PUBLISHED)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    with replication(shard.conninfo()) as cursor:
        cursor.execute("CREATE_REPLICATION_SLOT brief TEMPORARY LOGICAL pgoutput")
        for name in ("dropped", "s"):
            create_slot(shard, name)
        shard.sql("SELECT pg_drop_replication_slot('dropped')")
        shard.run("rollback", "n3", "--to-name", "good", "--yes")
    shard.primary(other_than="n1")
    assert shard.sql("SELECT slot_name FROM pg_replication_slots") == [("s",)]
    assert_lost_and_replaceable(shard)


def test_the_second_repositorys_expiry_spares_a_slot(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=[f"second_repo={folder / 'far'}"])
    shard.sql(PUBLISHED)
    shard.run("backup", "create")
    create_slot(shard)
    shard.sql(FILL)
    shard.run("backup", "create")
    expire = ("backup", "expire", "--second", "--keep", 1, "--grace", "0s", "--dry-run")
    eventually("it is spared", lambda: "slot needs the log" in shard.run(*expire, check=False).stdout)


def test_no_slot_begins_before_the_repository_knows_of_it(lone_node):
    (lone_node.dir / "repo").rename(lone_node.dir / "away")
    with ThreadPoolExecutor() as pool:
        created = pool.submit(create_slot, lone_node)
        waiting = "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query ~ '^SELECT pg_create'"
        eventually("it waits", lambda: lone_node.sql(waiting))
        lone_node.sql("CREATE TABLE t AS SELECT generate_series(1, 10000)")
        [(meanwhile,)] = lone_node.sql("SELECT pg_current_wal_lsn()::text")
        lone_node.sql("INSERT INTO t VALUES (0)")
        (lone_node.dir / "away").rename(lone_node.dir / "repo")
        created.result()
    assert position(of_slot(lone_node, "confirmed_flush_lsn")) >= position(meanwhile)


def test_a_slot_is_lost_with_the_repository_that_had_its_log(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=["redo_time=200ms"])
    shard.sql(PUBLISHED)
    create_slot(shard)
    needed = shard.saved()

    def gone_from_disk():
        shard.sql(FILL)
        return position(shard.node("n1").get("log", {}).get("start_lsn", "0/0")) > needed

    eventually("the node has deleted that log", gone_from_disk)
    shard = restart_with(shard, repo=folder / "new")
    shard.run("backup", "init", "--without-repository")
    eventually("it is lost", lambda: of_slot(shard, "invalidation_reason") == "wal_removed")
    assert refusal(lambda: first_transaction(shard.conninfo())) == "55000"


def test_a_standby_without_a_primary_refuses_replication_logins(steady_shard):
    steady_shard.await_replay()
    standby = steady_shard.conninfo("n2")
    steady_shard.run("pause")
    steady_shard.kill("n1")
    with pytest.raises(psycopg2.OperationalError, match="no primary answers"), replication(standby):
        pass


def test_a_consumer_goes_on_from_a_standby_without_a_primary_to_its_next_host(steady_shard):
    steady_shard.await_replay()
    standby = steady_shard.conninfo("n2")
    ports = [psycopg2.extensions.parse_dsn(steady_shard.conninfo(name))["port"] for name in ("n2", "n3")]
    steady_shard.run("pause")
    steady_shard.kill("n1")
    with (
        pytest.raises(psycopg2.OperationalError, match="(?s)node n2 serves no .*node n3 serves no "),
        replication(standby, host="127.0.0.1,127.0.0.1", port=",".join(ports), connect_timeout=60),
    ):
        pass
