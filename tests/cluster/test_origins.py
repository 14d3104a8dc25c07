"""A consumer can leave out what the shard's own subscriptions wrote."""

from consumers import OPTIONS, read_transaction, replication
from harness import Payments, eventually, sql
from postgres import running_postgres

IDS = "SELECT id FROM payments ORDER BY id"


def test_origin_none_leaves_out_what_was_copied_or_applied(lone_node, folder):
    shard = lone_node.conninfo()
    with running_postgres(folder / "other", "-c wal_level=logical") as other:
        for side in (shard, other):
            sql(side, f"{Payments.TABLE}; CREATE PUBLICATION feed FOR ALL TABLES")
        sql(other, "INSERT INTO payments VALUES (1, 1)")
        for origin in ("any", "none"):
            sql(shard, f"SELECT pg_create_logical_replication_slot('{origin}', 'pgoutput')")
        sql(shard, f"CREATE SUBSCRIPTION s CONNECTION '{other}' PUBLICATION feed")
        eventually("the shard has copied", lambda: sql(shard, IDS) == [(1,)])
        sql(other, "INSERT INTO payments VALUES (2, 1)")
        eventually("the shard has both", lambda: sql(shard, IDS) == [(1,), (2,)])
        sql(shard, "INSERT INTO payments VALUES (3, 1)")

        for origin, commits in (("any", [[1], [2], [3]]), ("none", [[3]])):
            with replication(shard) as cursor:
                cursor.start_replication(origin, options=OPTIONS | {"origin": origin})
                assert [read_transaction(cursor)[0] for _ in commits] == commits
