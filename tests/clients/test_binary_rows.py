"""Whole rows in the binary format."""

import asyncio

import asyncpg
import psycopg


def test_asyncpg_reads_a_row_with_a_domain(lone_node):
    lone_node.sql("CREATE DOMAIN amount AS bigint; CREATE TABLE accounts (id int, balance amount)")
    lone_node.sql("INSERT INTO accounts VALUES (1, 10)")
    named = psycopg.conninfo.conninfo_to_dict(lone_node.conninfo())

    async def ask():
        link = await asyncpg.connect(**{key: named[key] for key in ("host", "port", "user", "passfile")})
        try:
            return await link.fetchrow("SELECT a, ARRAY[a] FROM accounts a")
        finally:
            link.terminate()

    assert asyncio.run(ask()) == ((1, 10), [(1, 10)])
