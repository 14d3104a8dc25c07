"""Whole rows in the binary format."""

import asyncio

import asyncpg
import psycopg

LEGS = """CREATE TYPE cash AS (units int); CREATE TYPE leg AS (account int, moved cash, fees cash[]);
    CREATE TABLE entries (leg leg PRIMARY KEY);
    CREATE FUNCTION units_of(leg) RETURNS int LANGUAGE sql AS 'SELECT ($1.moved).units'"""
LEG = (7, (100,), [(1,)])


def with_asyncpg(shard, action):
    named = psycopg.conninfo.conninfo_to_dict(shard.conninfo(shard.primary()))

    async def ask():
        link = await asyncpg.connect(**{key: named[key] for key in ("host", "port", "user", "passfile")})
        try:
            return await action(link)
        finally:
            link.terminate()

    return asyncio.run(ask())


def test_asyncpg_reads_a_row_with_a_domain(lone_node):
    lone_node.sql("CREATE DOMAIN amount AS bigint; CREATE TABLE accounts (id int, balance amount)")
    lone_node.sql("INSERT INTO accounts VALUES (1, 10)")
    row = with_asyncpg(lone_node, lambda link: link.fetchrow("SELECT a, ARRAY[a] FROM accounts a"))
    assert row == ((1, 10), [(1, 10)])


def test_asyncpg_sends_a_nested_row(lone_node):
    lone_node.sql(LEGS)

    async def store(link):
        await link.copy_records_to_table("entries", records=[(LEG,)])
        query = "SELECT leg, ARRAY[leg], units_of($1) FROM entries WHERE leg = $1 AND leg = ANY ($2)"
        return await link.fetchrow(query, LEG, [LEG])

    assert with_asyncpg(lone_node, store) == (LEG, [LEG], 100)


def test_a_composite_type_has_one_oid_everywhere(lone_node):
    lone_node.sql(f"{LEGS}; CREATE FUNCTION f(VARIADIC leg[]) RETURNS leg LANGUAGE sql AS 'SELECT $1[1]'")
    [(row, array)] = lone_node.sql("SELECT oid, typarray FROM pg_type WHERE typname = 'leg'")
    for query in (
        "SELECT typelem, oid FROM pg_type WHERE typname = '_leg'",
        "SELECT 'leg'::regtype::oid, 'leg[]'::regtype::oid",
        "SELECT pg_typeof(NULL::leg)::oid, pg_typeof(NULL::_leg)::oid",
        "SELECT prorettype, proargtypes[0] FROM pg_proc WHERE proname = 'f'",
        f"SELECT provariadic, {array} FROM pg_proc WHERE proname = 'f'",
        f"SELECT reltype, {array} FROM pg_class WHERE relname = 'leg'",
        f"SELECT atttypid, {array} FROM pg_attribute WHERE attrelid = 'entries'::regclass AND attnum = 1",
    ):
        assert lone_node.sql(query) == [(row, array)], query
    assert lone_node.sql(f"SELECT format_type({row}, -1), format_type({array}, -1)") == [("leg", "leg[]")]


def test_a_composite_type_of_an_older_release_keeps_its_oid(sample):
    """Drivers keep the oids that they have learnt."""
    listing = "SELECT 'old'::regtype::oid"

    def recipe(shard):
        shard.sql("CREATE TYPE old AS (n int)")
        return shard.sql(listing)[0][0]

    old = sample("0.5.0", recipe)
    shard = old.start()
    shard.sql(LEGS)
    with_asyncpg(shard, lambda link: link.execute("INSERT INTO entries VALUES ($1)", LEG))
    assert shard.sql(listing) == [(old.noted,)]
