"""A FETCH whose rows a row limit holds back."""

from harness import STEADY
from messages import SYNC, Wire, bind, execute, parse, query


def test_on_a_standby_it_keeps_the_types_that_a_migration_drops(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.sql("CREATE TYPE side AS ENUM ('in', 'out'); CREATE TABLE t (side side)")
    shard.sql("INSERT INTO t VALUES ('in'), ('out')")
    shard.await_replay()
    with Wire(shard.conninfo("n2")) as session:
        session.ask(query("BEGIN; DECLARE sides CURSOR FOR TABLE t ORDER BY side"))
        assert "s" in dict(session.ask(parse("", "FETCH ALL sides") + bind("p", "") + execute("p", 1) + SYNC))
        shard.sql("ALTER TABLE t DROP side; DROP TYPE side")
        shard.await_replay()
        session.ask(query("SELECT 1"))
        replies = dict(session.ask(execute("p") + SYNC))
    assert "E" not in replies
    assert replies["D"].endswith(b"out")
