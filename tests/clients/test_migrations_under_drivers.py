"""Drivers that keep prepared statements go on rightly after a migration."""

import asyncio

from harness import skip_without
from psycopg.conninfo import conninfo_to_dict


def test_asyncpg_prepares_again_when_a_result_has_changed(lone_node):
    try:
        import asyncpg
    except ImportError:
        skip_without("asyncpg")
    lone_node.sql("CREATE TABLE t (id int PRIMARY KEY, balance int); INSERT INTO t VALUES (1, 20)")
    login = conninfo_to_dict(lone_node.conninfo())

    async def read_through_migrations():
        link = await asyncpg.connect(**{key: login[key] for key in ("host", "port", "user", "passfile")})
        seen = []
        for migration in (
            "ALTER id SET NOT NULL",
            "ADD credit int DEFAULT 5000",
            "DROP balance, ADD balance int",
        ):
            lone_node.sql(f"ALTER TABLE t {migration}")
            seen.append(dict(await link.fetchrow("SELECT * FROM t")))
        await link.close()
        return seen

    assert asyncio.run(read_through_migrations()) == [
        {"id": 1, "balance": 20},
        {"id": 1, "balance": 20, "credit": 5000},
        {"id": 1, "credit": 5000, "balance": None},
    ]
