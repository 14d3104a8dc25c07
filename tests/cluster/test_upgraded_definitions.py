"""Indexes, checks, views and grants that an earlier release stored."""

import subprocess

import psycopg
import pytest
from harness import connect, eventually
from postgres import postgres_program


def state_of(shard, text):
    """The SQLSTATE of its error, or None."""
    with connect(shard.conninfo(), autocommit=True) as session:
        try:
            session.execute(text)
        except psycopg.Error as error:
            if error.sqlstate is None:
                raise
            return error.sqlstate
    return None


def state_after_retries(shard, text):
    states = []

    def has_ended():
        states.append(state_of(shard, text))
        return states[-1] != "40001"

    eventually("the index is settled", has_ended)
    return states[-1]


def upgraded(sample, schema, release="0.5.0"):
    return sample(release, schema).start()


def reads_index(shard, condition):
    with connect(shard.conninfo(), autocommit=True) as session:
        session.execute("SET enable_seqscan = off")
        return "by_key" in str(session.execute(f"EXPLAIN SELECT * FROM t WHERE {condition}").fetchall())


def is_valid(shard):
    return shard.sql("SELECT indisvalid FROM pg_index WHERE indexrelid = 'by_key'::regclass") == [(True,)]


@pytest.mark.parametrize("key", [r"regexp_replace(x, '\d{06}', '*')", "trimmed(x)", "third(amount)"])
def test_an_index_whose_expression_was_corrected_is_rebuilt_once(sample, key):
    insert = "INSERT INTO t VALUES ('123456 ivanov', 100)"
    schema = rf"""CREATE TABLE t (x text, amount numeric);
        CREATE FUNCTION trimmed(x text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT btrim(x, E' \v')$$;
        CREATE FUNCTION third(x numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r record;
            BEGIN SELECT x::numeric(10,2) AS v INTO r; r.v := r.v / 3; RETURN r.v; END';
        CREATE UNIQUE INDEX by_key ON t ({key}); {insert}"""
    shard = upgraded(sample, schema)
    assert state_after_retries(shard, insert) == "23505"
    assert reads_index(shard, f"{key} = '1'")
    shard.run("cluster", "down")
    shard.run("cluster", "up")
    assert [state_of(shard, text) for text in (insert, "DELETE FROM t")] == ["23505", None]


def test_an_index_whose_rows_now_collide_admits_no_further_duplicate(sample):
    key = r"regexp_replace(x, '\d{02}', '*')"
    rows = "CREATE TABLE t (x text); INSERT INTO t VALUES ('a11'), ('a22')"
    shard = upgraded(sample, f"{rows}; CREATE UNIQUE INDEX by_key ON t ({key})")
    assert shard.sql(f"SELECT count(*) FROM t WHERE {key} = 'a*'") == [(2,)]
    assert state_after_retries(shard, "INSERT INTO t VALUES ('a33')") == "23505"
    assert not is_valid(shard)
    shard.sql("DELETE FROM t WHERE x = 'a22'; REINDEX INDEX by_key")
    assert is_valid(shard)


@pytest.mark.parametrize("key", ["masked(x, pattern)", "(x ~ ANY (ARRAY[pattern]))", "is_exact(amount)"])
def test_an_index_that_hides_its_corrected_expression_is_rebuilt(sample, key):
    insert = r"INSERT INTO t VALUES ('11', '\d{02}', 1.005)"
    schema = f"""CREATE TABLE t (x text, pattern text, amount numeric); CREATE TYPE leg AS (v numeric(10,2));
        CREATE FUNCTION masked(x text, pattern text) RETURNS text IMMUTABLE LANGUAGE sql
            AS $$SELECT regexp_replace(x, pattern, '*')$$;
        CREATE FUNCTION is_exact(x numeric) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS 'DECLARE l leg; BEGIN l.v := x; RETURN l = ROW(x); END';
        CREATE UNIQUE INDEX by_key ON t ({key}); {insert}"""
    shard = upgraded(sample, schema)
    eventually("the row has its entry", lambda: state_of(shard, "BEGIN; DELETE FROM t; ROLLBACK") is None)
    assert state_of(shard, insert) == "23505"
    assert is_valid(shard)


def test_a_partial_index_loses_the_rows_that_no_longer_belong(sample):
    schema = r"""CREATE TABLE t AS SELECT '11' AS x, '\d{02}' AS pattern;
        CREATE FUNCTION is_odd(x text, pattern text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN x !~ pattern; EXCEPTION WHEN OTHERS THEN RETURN true; END';
        CREATE INDEX by_key ON t (x) WHERE is_odd(x, pattern)"""
    shard = upgraded(sample, schema)
    condition = "x = '11' AND is_odd(x, pattern)"
    eventually("it is read", lambda: reads_index(shard, condition))
    with connect(shard.conninfo(), autocommit=True) as session:
        session.execute("SET enable_seqscan = off; DELETE FROM t")
        assert session.execute(f"SELECT * FROM t WHERE {condition}").fetchall() == []


def test_a_unique_index_still_holds_if_one_row_can_have_no_entry(sample):
    schema = """CREATE TABLE t (x text, pattern text); INSERT INTO t VALUES ('a', 'a{1, 2}'), ('b-1', '-');
        CREATE UNIQUE INDEX by_key ON t (regexp_replace(x, pattern, ''))"""
    shard = upgraded(sample, schema)
    assert state_after_retries(shard, "INSERT INTO t VALUES ('b1', '-')") == "23505"
    assert not is_valid(shard)
    shard.sql("INSERT INTO t VALUES ('c', '-'); DELETE FROM t WHERE x = 'a'; REINDEX INDEX by_key")
    assert is_valid(shard)


def test_an_invalid_index_that_truncate_mends_is_not_doubted(sample):
    def recipe(shard):
        shard.sql("CREATE TABLE t (x text, pattern text); INSERT INTO t VALUES ('a', '-'), ('a', '-')")
        assert state_of(shard, "CREATE UNIQUE INDEX CONCURRENTLY ON t ((x ~ pattern))") == "23505"

    assert state_of(upgraded(sample, recipe), "TRUNCATE t; INSERT INTO t VALUES ('a', '-')") is None


def forgiving_index(kind):
    return f"""CREATE FUNCTION parsed(x text) RETURNS {kind} IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN x::{kind}; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
        CREATE TABLE t AS SELECT '20200101' AS x; CREATE INDEX by_key ON t (parsed(x))"""


def test_an_index_whose_function_caught_a_refusal_is_given_up(sample):
    shard = upgraded(sample, forgiving_index("date"))
    eventually("it is invalid", lambda: not is_valid(shard))
    shard.sql("INSERT INTO t VALUES ('2020-01-01')")
    assert len(shard.sql("DELETE FROM t WHERE parsed(x) = '2020-01-01' RETURNING x")) == 2


def test_an_index_whose_function_caught_none_is_read_again(sample):
    shard = upgraded(sample, forgiving_index("int"))
    eventually("it is read", lambda: reads_index(shard, "parsed(x) = 20200101"))
    assert shard.sql("SELECT x FROM t WHERE parsed(x) = 20200101") == [("20200101",)]


def test_what_execute_may_name_in_an_old_index_stays(sample):
    rate = "CREATE OR REPLACE FUNCTION rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}'"
    schema = """; CREATE TABLE t AS SELECT 1 AS x; CREATE DOMAIN small AS int;
        CREATE FUNCTION f(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
          $$DECLARE r int; BEGIN EXECUTE 'SELECT ra' || 'te()' INTO r; RETURN x * r; END$$;
        CREATE INDEX by_key ON t (f(x))"""
    shard = upgraded(sample, rate.format(1) + schema)
    changes = [rate.format(2), "DROP FUNCTION rate", "DROP DOMAIN small"]
    assert [state_of(shard, change) for change in changes] == ["0A000"] * 3
    shard.sql("CREATE FUNCTION other() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'; DROP INDEX by_key")
    assert [state_of(shard, change) for change in changes] == [None] * 3


def test_a_malformed_bound_in_a_check_stays_text(sample):
    table = "CREATE TABLE {} (x text CHECK (x !~ 'a{{1, 2}}'))"
    shard = upgraded(sample, table.format("t"))
    assert state_of(shard, "INSERT INTO t VALUES ('a')") is None
    assert state_of(shard, "ALTER TABLE t RENAME x TO y; INSERT INTO t VALUES ('a{1, 2}')") == "23514"
    assert state_of(shard, "CREATE TABLE copy (LIKE t INCLUDING ALL)") is None
    assert state_of(shard, "ALTER TABLE t ALTER x TYPE varchar; INSERT INTO t VALUES ('a{1, 2}')") == "23514"
    assert state_of(shard, table.format("later")) == "2201B"


def test_a_view_may_group_by_the_narrower_side_of_using(sample):
    queries = [
        "SELECT id, count(*) FROM a JOIN b USING (id) GROUP BY a.id",
        "SELECT a.code::int AS n, count(*) FROM a JOIN b USING (code) GROUP BY code",
        "SELECT a.id, count(*) FROM a JOIN b USING (code) GROUP BY code",
    ]
    tables = """CREATE TABLE a (id int, code varchar(5) PRIMARY KEY); INSERT INTO a VALUES (1, 1);
        CREATE TABLE b (id bigint, code varchar); INSERT INTO b VALUES (1, 1), (1, 1);"""
    views = ";".join(f"CREATE VIEW v{number} AS {query}" for number, query in enumerate(queries))
    shard = upgraded(sample, tables + views)
    for number in range(len(queries)):
        assert shard.sql(f"TABLE v{number}") == [(1, 2)]
        [(definition,)] = shard.sql(f"SELECT pg_get_viewdef('v{number}')")
        shard.sql(f"CREATE VIEW loaded{number} AS {definition}")


@pytest.mark.parametrize("privileges", ["TRIGGER", "ALL"])
def test_a_grant_of_trigger_holds_in_a_shard_that_0_4_0_founded(sample, privileges):
    shard = upgraded(sample, "CREATE TABLE payments (id int); CREATE ROLE migrator", "0.4.0")
    shard.sql(f"GRANT {privileges} ON payments TO migrator")
    assert shard.sql("SELECT has_table_privilege('migrator', 'payments', 'TRIGGER')") == [(True,)]


@pytest.mark.parametrize("caller", ["VIEW v AS SELECT f(0)", "TABLE v (n int CHECK (f(n) > 0))"])
def test_no_dump_gives_a_call_to_an_old_overload(sample, caller):
    function = "CREATE FUNCTION f(x {}) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';"
    overloads = function.format("int") + function.format("text")
    shard = upgraded(sample, f"{function.format('anyelement')} CREATE {caller}; {overloads}")
    dump = [postgres_program("pg_dump"), shard.conninfo()]
    refused = subprocess.run(dump, capture_output=True, text=True)
    assert refused.returncode != 0
    assert "v would call another overload of f" in refused.stderr
    shard.sql("ALTER FUNCTION f(int) RENAME TO g")
    subprocess.run(dump, capture_output=True, check=True)


@pytest.mark.parametrize(
    "key", ["(norm(x))", "(n, norm(x))", "(n) WHERE norm(x) = 'A'", "(upper(x), n) WHERE norm(x) = 'A'"]
)
def test_an_index_that_0_6_0_hid_from_older_releases_is_read_as_it_was_written(sample, key):
    definition = "SELECT pg_get_indexdef('by_key'::regclass)"

    def recipe(shard):
        shard.sql(f"""CREATE TABLE t AS SELECT 1 AS n, 'a' AS x;
            CREATE FUNCTION norm(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN RETURN upper(x); EXCEPTION WHEN data_exception THEN RETURN NULL; END';
            CREATE UNIQUE INDEX by_key ON t {key}""")
        return shard.sql(definition)[0][0]

    old = sample("0.6.0", recipe)
    assert old.noted.count("norm(x)") == 1 and "random" not in old.noted
    shard = old.start()
    for _ in range(2):  # The second time, this release has stored the table's record.
        assert shard.sql(definition) == [(old.noted,)]
        assert state_of(shard, "INSERT INTO t VALUES (1, 'A')") == "23505"
        assert reads_index(shard, "n = 1 AND norm(x) = 'A' AND upper(x) = 'A'")
        shard.sql("ALTER TABLE t ALTER n SET DEFAULT 0")
        shard.run("cluster", "down")
        shard.run("cluster", "up")


def test_a_partition_key_keeps_the_meaning_that_routed_its_rows(sample):
    key = "substring(ref FROM '^[0-9]{06}')"
    table = f"(ref text) PARTITION BY LIST (({key}))"
    insert = "INSERT INTO t VALUES ('123456-x')"
    shard = upgraded(
        sample,
        f"""CREATE TABLE t {table}; CREATE TABLE listed PARTITION OF t FOR VALUES IN ('123456');
            CREATE TABLE rest PARTITION OF t DEFAULT; {insert}""",
    )
    shard.sql(f"{insert}; ALTER TABLE t ADD n int")
    assert shard.sql(f"SELECT tableoid::regclass::text FROM t WHERE {key} = '123456'") == [("rest",)] * 2
    [(definition,)] = shard.sql("SELECT pg_get_partkeydef('t'::regclass)")
    assert r"\{06}" in definition
    shard.sql(f"CREATE TABLE loaded (ref text) PARTITION BY {definition}")
    assert state_of(shard, f"CREATE TABLE u {table}") == "0A000"


def test_a_grouped_view_keeps_the_column_of_using_in_a_subquery(sample):
    view = "SELECT (SELECT {} > 0) AS x, count(*) FROM a JOIN b USING (id) GROUP BY a.id"
    tables = "CREATE TABLE a AS SELECT 1 AS id; CREATE TABLE b AS SELECT unnest(ARRAY[1.0, 1.00]) AS id"
    shard = upgraded(sample, f"{tables}; CREATE VIEW v AS {view.format('id')}")
    [(definition,)] = shard.sql("SELECT pg_get_viewdef('v')")
    shard.sql(f"CREATE VIEW loaded AS {definition}")
    assert shard.sql("TABLE v") == shard.sql("TABLE loaded") == [(True, 2)]
    assert state_of(shard, f"CREATE VIEW w AS {view.format('b.id')}") == "42803"
