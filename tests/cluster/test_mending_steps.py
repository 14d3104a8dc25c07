"""The changelog's steps find and mend what the bugs of 0.5.0 have stored."""

import pytest
from harness import connect
from test_upgraded_definitions import state_after_retries, state_of

DETACH = "ALTER TABLE entries DETACH PARTITION rest"
ATTACH = "ALTER TABLE entries ATTACH PARTITION rest DEFAULT"
STEP = """CREATE OR REPLACE FUNCTION g(x int, step int DEFAULT {}) RETURNS int IMMUTABLE LANGUAGE sql
    AS 'SELECT x / step'"""
SPOILED_INDEXES = {
    "by a changed function": (
        f"""{STEP.format(10)}; CREATE TABLE t AS SELECT 500 AS x;
        CREATE FUNCTION f(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN g(x); END';
        CREATE INDEX by_key ON t (f(x))""",
        STEP.format(100),
        "f(x) = 5",
    ),
    "by a trigger": (
        """CREATE TABLE accounts (id int PRIMARY KEY);
        CREATE TABLE entries (id int REFERENCES accounts ON UPDATE CASCADE, x int) PARTITION BY LIST (id);
        CREATE TABLE low PARTITION OF entries FOR VALUES IN (1);
        CREATE TABLE t PARTITION OF entries FOR VALUES IN (2);
        CREATE FUNCTION prepare() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN CREATE INDEX by_key ON t (x); RETURN NEW; END';
        CREATE TRIGGER prepare BEFORE UPDATE ON low FOR EACH ROW WHEN (OLD.x = 1) EXECUTE FUNCTION prepare();
        INSERT INTO accounts VALUES (1); INSERT INTO entries VALUES (1, 1), (1, 2)""",
        "UPDATE accounts SET id = 2",
        "x = 2",
    ),
}


def test_a_siblings_rows_are_found_in_the_default_partition_and_moved(sample):
    def recipe(old_node):
        old_node.sql("""CREATE TABLE entries (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE rest PARTITION OF entries DEFAULT""")
        with connect(old_node.conninfo(), autocommit=True) as payer:
            payer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            old_node.sql(
                f"{DETACH}; CREATE TABLE low PARTITION OF entries FOR VALUES FROM (0) TO (9); {ATTACH}"
            )
            payer.execute("INSERT INTO entries VALUES (1), (2), (10); COMMIT")
        old_node.sql("INSERT INTO entries VALUES (2)")

    old_node = sample("0.5.0", recipe).start()
    assert state_of(old_node, f"{DETACH}; {ATTACH}") == "23514"
    move = "WITH moved AS (DELETE FROM rest WHERE id < 9 RETURNING *) INSERT INTO entries TABLE moved"
    assert state_of(old_node, f"{DETACH}; {move}; {ATTACH}") == "23505"
    old_node.sql(f"{DETACH}; DELETE FROM rest WHERE id = 2; {move}; {ATTACH}")
    places = old_node.sql("SELECT id, tableoid::regclass::text FROM entries ORDER BY id")
    assert places == [(1, "low"), (2, "low"), (10, "rest")]


@pytest.mark.parametrize("how", SPOILED_INDEXES)
def test_reindex_mends_a_spoiled_index(sample, how):
    schema, mishap, condition = SPOILED_INDEXES[how]

    def recipe(old_node):
        old_node.sql(schema)
        old_node.sql(mishap)
        assert state_of(old_node, "DELETE FROM t") == "XX001"

    old_node = sample("0.5.0", recipe).start()
    assert state_after_retries(old_node, "REINDEX INDEX by_key") is None
    with connect(old_node.conninfo(), autocommit=True) as session:
        session.execute("SET enable_seqscan = off")
        query = f"SELECT count(*) FROM t WHERE {condition}"
        assert "by_key" in str(session.execute(f"EXPLAIN {query}").fetchall())
        assert session.execute(query).fetchall() == [(1,)]
    assert state_after_retries(old_node, "DELETE FROM t") is None


def test_a_partitioned_index_that_is_not_enforced_is_made_again(sample):
    def recipe(old_node):
        old_node.sql("""CREATE TABLE t (id int) PARTITION BY LIST (id);
            CREATE TABLE rest PARTITION OF t DEFAULT; CREATE UNIQUE INDEX once ON ONLY t (id)""")
        old_node.sql("REINDEX INDEX CONCURRENTLY once")
        old_node.sql("INSERT INTO t VALUES (1), (1)")

    old_node = sample("0.5.0", recipe).start()
    assert old_node.sql("SELECT indisvalid FROM pg_index WHERE indexrelid = 'once'::regclass") == [(True,)]
    assert old_node.sql("SELECT inhrelid FROM pg_inherits WHERE inhparent = 'once'::regclass") == []
    again = "DROP INDEX once; CREATE UNIQUE INDEX once ON t (id)"
    assert state_of(old_node, again) == "23505"
    old_node.sql(f"DELETE FROM t; INSERT INTO t VALUES (1); {again}")
    assert state_of(old_node, "INSERT INTO t VALUES (1)") == "23505"
