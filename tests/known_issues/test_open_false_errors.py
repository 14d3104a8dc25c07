"""Open bugs in which a valid statement is refused, or gets an error of the wrong class."""

import asyncio

import asyncpg
import psycopg
from known_issues import known_issue, shows_the_bug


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


@known_issue("a composite type of 0.5.0 keeps its oid, which does not fit asyncpg's signed number")
def test_asyncpg_sends_a_nested_row_of_0_5_0(sample):
    types = "CREATE TYPE cash AS (units int); CREATE TYPE leg AS (account int, moved cash)"
    shard = sample("0.5.0", types).start()
    account = asyncpg_outcome(shard, "SELECT ($1::leg).account", (7, (100,)))
    with shows_the_bug():
        assert account == 7
