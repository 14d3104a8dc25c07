"""The torture run takes its times from the node, so it would miss an error in that clock."""

from datetime import UTC, datetime

from harness import Payments


def test_a_restore_goes_by_the_clients_clock(lone_node, new_shard):
    lone_node.sql(f"{Payments.TABLE}; INSERT INTO payments VALUES (1, 1)")
    between = datetime.now(UTC)
    lone_node.sql("INSERT INTO payments VALUES (2, 1)")
    lone_node.await_archive()
    copy = new_shard("copy")
    copy.up("--from-repo", lone_node.dir / "repo", "--to-time", between.isoformat(), standbys=0)
    assert copy.sql("SELECT id FROM payments") == [(1,)]
