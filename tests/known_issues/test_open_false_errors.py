"""Open bugs in which a valid statement is refused, or gets an error of the wrong class."""

import asyncio

import asyncpg
import psycopg
from harness import connect
from known_issues import known_issue, shows_the_bug


def outcome(session, statement):
    """Its first value, its tag or its SQLSTATE."""
    try:
        cursor = session.execute(statement)
        return cursor.fetchone()[0] if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        assert error.sqlstate, error
        return error.sqlstate


def outcome_on(shard, statement):
    with connect(shard.conninfo(), autocommit=True) as session:
        return outcome(session, statement)


def asyncpg_outcome(shard, statement, *arguments):
    named = psycopg.conninfo.conninfo_to_dict(shard.conninfo())

    async def ask():
        link = await asyncpg.connect(**{key: named[key] for key in ("host", "port", "user", "passfile")})
        try:
            return await link.fetchval(statement, *arguments)
        except (asyncpg.OutdatedSchemaCacheError, asyncpg.DataError) as error:
            return error
        finally:
            link.terminate()

    return asyncio.run(ask())


@known_issue("the oid of a composite type does not fit asyncpg's signed number")
def test_asyncpg_sends_a_nested_row(lone_node):
    lone_node.sql("CREATE TYPE cash AS (units int); CREATE TYPE leg AS (account int, moved cash)")
    account = asyncpg_outcome(lone_node, "SELECT ($1::leg).account", (7, (100,)))
    with shows_the_bug():
        assert account == 7


@known_issue("each call of a function with a SET clause is charged until its transaction ends")
def test_a_set_clause_keeps_no_memory(new_shard):
    shard = new_shard().up(standbys=0, settings=["query_memory=64MiB"])
    clause = "SET search_path = public, pg_temp"
    shard.sql(f"""CREATE FUNCTION fee(n int) RETURNS int LANGUAGE plpgsql {clause} AS 'BEGIN RETURN 1; END';
        CREATE FUNCTION fees() RETURNS bigint LANGUAGE sql {clause}
            AS 'SELECT sum(fee(n)) FROM generate_series(1, 600000) n'""")
    fees = outcome_on(shard, "SELECT fees()")
    with shows_the_bug():
        assert fees == 600000


@known_issue("a load keeps buffers for each partition, which do not spill")
def test_a_load_into_many_partitions_fits_its_memory(new_shard):
    shard = new_shard().up(standbys=0, settings=["query_memory=64MiB"])
    with connect(shard.conninfo(), autocommit=True) as session:
        session.execute("""CREATE TABLE entries (id bigint, day int, memo text, PRIMARY KEY (id, day))
            PARTITION BY LIST (day); CREATE INDEX ON entries (memo)""")
        for day in range(200):
            session.execute(f"CREATE TABLE entries_{day} PARTITION OF entries FOR VALUES IN ({day})")
        rows = "SELECT n, n % 200, lpad(n::text, 30) FROM generate_series(1, 800000) n"
        tag = outcome(session, f"INSERT INTO entries {rows}")
    with shows_the_bug():
        assert tag == "INSERT 0 800000"
