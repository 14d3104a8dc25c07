"""Publications and subscriptions while a shard is being upgraded."""

from consumers import OPTIONS, read_transaction, replication
from harness import STEADY, Payments, eventually, running_release, sql
from postgres import running_postgres


def test_a_standby_of_the_last_release_serves_what_this_one_publishes(new_shard, folder):
    with running_release("0.5.0"):
        shard = new_shard().up(standbys=2, settings=[STEADY])
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    shard.run("switchover", "--to", "n2")
    shard.await_state("n3", "standby")
    assert shard.node("n3")["version"] == "0.5.0"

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
