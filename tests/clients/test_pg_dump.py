"""The way out: stock pg_dump reads Tideline, and PostgreSQL loads the result."""

import re
from pathlib import Path

import psycopg
import pytest
from harness import eventually, sql
from postgres import postgres_program
from test_postgres_tools import LEDGER, psql, run

BOOKS = Path(__file__).with_name("books.sql")
VIEW = r"(?s)VIEW \S+ AS.*?;"


def dump(conninfo, *flags):
    return run(postgres_program("pg_dump"), "--restrict-key=fixed", *flags, conninfo)


def comparable(text):
    """Rows have no order, and the two servers have their own versions and superusers."""
    text = re.sub(r"\b(postgres|tideline)\b|Dumped from .*", "", text)
    return re.sub(
        r"(?ms)(?<=FROM stdin;\n)(.*?)(?=^\\\.$)",
        lambda rows: "".join(sorted(rows[1].splitlines(True))),
        text,
    ).splitlines()


@pytest.fixture
def books(shard, postgres):
    """Both hold the same. Gives the conninfo of an empty database beside PostgreSQL's copy."""
    for conninfo in (postgres, shard.conninfo()):
        for file in (LEDGER, BOOKS):
            psql(postgres_program("psql").parent, conninfo, file=file)
    sql(postgres, "CREATE ROLE tideline")
    sql(postgres, "CREATE DATABASE loaded")
    return postgres + " dbname=loaded"


def test_a_dump_is_the_one_that_postgres_gives_and_loads_there(books, folder, shard, postgres):
    ours = dump(shard.conninfo())
    theirs = dump(postgres)
    # PostgreSQL lays a view's query out anew.
    assert comparable(re.sub(VIEW, "", ours)) == comparable(re.sub(VIEW, "", theirs))
    (folder / "dump.sql").write_text(ours)
    psql(postgres_program("psql").parent, books, file=folder / "dump.sql")
    assert comparable(dump(books)) == comparable(theirs)


def test_a_standby_gives_one_moment_of_a_busy_ledger_in_the_custom_format(
    books, folder, shard, postgres, spawn
):
    shard.await_replay()
    (folder / "pay.sql").write_text(
        "\\set id random(2, 200)\nBEGIN;\nUPDATE accounts SET balance = balance - 1 WHERE id = 1;\n"
        "UPDATE accounts SET balance = balance + 1 WHERE id = :id;\nCOMMIT;\n"
    )
    spawn("pgbench", postgres_program("pgbench"), "-n", "-T", 600, "-f", folder / "pay.sql", shard.conninfo())
    standby = shard.conninfo(shard.standbys()[0])
    first = "SELECT balance FROM accounts WHERE id = 1"
    eventually("payments reach the standby", lambda: sql(standby, first) < sql(postgres, first))
    run(postgres_program("pg_dump"), "--format=custom", "--file", folder / "dump", standby)
    run(postgres_program("pg_restore"), "--exit-on-error", "--jobs=2", "--dbname", books, folder / "dump")

    assert sql(books, first) < sql(postgres, first)
    total = "SELECT sum(balance) FROM accounts"
    assert sql(books, total) == sql(postgres, total)
    assert comparable(dump(books, "--schema-only")) == comparable(dump(postgres, "--schema-only"))
    # A standby may put a sequence further on, but never where it would repeat a value.
    sql(books, "INSERT INTO accounts (holder) VALUES ('new')")


@pytest.mark.parametrize("source", ["tideline", "postgres"])
def test_a_dump_loads_into_a_shard(source, books, folder, shard, postgres, new_shard):
    copy = new_shard("copy").up(standbys=0)
    copy.sql('CREATE ROLE clerk; CREATE ROLE "Head clerk"; CREATE ROLE postgres SUPERUSER')
    (folder / "in.sql").write_text(dump(postgres if source == "postgres" else shard.conninfo()))
    psql(postgres_program("psql").parent, copy.conninfo(), file=folder / "in.sql")
    (folder / "out.sql").write_text(dump(copy.conninfo()))
    psql(postgres_program("psql").parent, books, file=folder / "out.sql")
    assert comparable(dump(books)) == comparable(dump(postgres))


def test_a_default_of_random_bytes_brings_its_extension(folder, lone_node, postgres):
    lone_node.sql("CREATE TABLE receipts (salt bytea DEFAULT gen_random_bytes(16))")
    (folder / "dump.sql").write_text(dump(lone_node.conninfo(), "--no-owner"))
    psql(postgres_program("psql").parent, postgres, file=folder / "dump.sql")
    assert sql(postgres, "INSERT INTO receipts DEFAULT VALUES RETURNING length(salt)") == [(16,)]


def test_a_view_and_a_default_bring_their_extensions(folder, lone_node, postgres):
    lone_node.sql("CREATE TABLE receipts (id uuid DEFAULT uuid_generate_v4())")
    lone_node.sql("CREATE VIEW sealed AS SELECT length(digest(id::text, 'sha256')) FROM receipts")
    (folder / "dump.sql").write_text(dump(lone_node.conninfo(), "--no-owner"))
    psql(postgres_program("psql").parent, postgres, file=folder / "dump.sql")
    sql(postgres, "INSERT INTO receipts DEFAULT VALUES")
    assert sql(postgres, "SELECT * FROM sealed") == [(32,)]


def test_roles_move_out_with_their_passwords_and_settings(folder, lone_node, postgres):
    lone_node.sql("CREATE USER auditor PASSWORD 'secret' IN ROLE pg_read_all_data")
    lone_node.sql("ALTER ROLE auditor SET search_path = books, public")
    run(
        postgres_program("pg_dumpall"), "--roles-only", "-f", folder / "roles.sql", "-d", lone_node.conninfo()
    )
    psql(postgres_program("psql").parent, postgres, file=folder / "roles.sql")
    rights = "SELECT current_setting('search_path'), pg_has_role('pg_read_all_data', 'member')"
    assert sql(postgres + " user=auditor password=secret", rights) == [("books, public", True)]


def test_a_dump_that_creates_the_database_has_its_grants(lone_node):
    sql(lone_node.conninfo(), "CREATE ROLE builder; GRANT CREATE ON DATABASE tideline TO builder")
    assert "GRANT CREATE ON DATABASE tideline TO builder;" in dump(lone_node.conninfo(), "--create")


SIDES = """
    CREATE TYPE way AS ENUM ('in', 'out'); CREATE DOMAIN side AS way;
    CREATE TABLE sides (side side PRIMARY KEY, other side, way way CHECK (way <> 'in'::side));
    INSERT INTO sides VALUES ('in', 'out', 'out'), ('out', 'out', NULL)"""


def load_into(postgres, conninfo, folder):
    sql(postgres, "CREATE ROLE tideline")
    (folder / "dump.sql").write_text(dump(conninfo))
    psql(postgres_program("psql").parent, postgres, file=folder / "dump.sql")


def test_views_that_use_a_domain_as_its_enum_load(folder, lone_node, postgres):
    queries = [
        "SELECT side = 'in' AS a, 'out'=s.side AS b, side::way<other AS c FROM sides s",
        "SELECT side FROM sides WHERE public.sides.side IN ('in', other) AND side BETWEEN 'in' AND\"other\"",
        "SELECT CASE side WHEN 'in' THEN 1 END, nullif(side, other), side IS DISTINCT FROM way FROM sides",
        "SELECT min(side), max(other), array_agg(side ORDER BY side) = '{in,out}' AS a FROM sides",
        "SELECT side = 'in' AS a, max(side) OVER () FROM sides GROUP BY side = 'in', side",
        "SELECT side IN (SELECT other FROM sides) FROM sides",
        "SELECT (SELECT other FROM sides LIMIT 1) = way AS b FROM sides",
        "SELECT enum_first(side), way = ANY (ARRAY[side]) AS a, (side, other) < (way, way) FROM sides",
        "WITH RECURSIVE r AS (SELECT side FROM sides UNION SELECT * FROM r WHERE side = 'in')"
        " SELECT * FROM r",
        "SELECT column1 = 'in' AS a FROM (VALUES ('in'::side)) v",
        "SELECT a.other FROM sides a JOIN (SELECT * FROM sides) b ON a.side = b.other",
    ]
    lone_node.sql(SIDES)
    for number, query in enumerate(queries):
        lone_node.sql(f"CREATE VIEW v{number} AS {query}")
        assert lone_node.sql(f"TABLE v{number}") == lone_node.sql(query), query
    for query in ("SELECT FROM sides JOIN sides b USING (side)", "SELECT way = 'in'::side FROM sides"):
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            lone_node.sql(f"CREATE VIEW refused AS {query}")
    lone_node.sql("ALTER TYPE way RENAME TO direction")
    load_into(postgres, lone_node.conninfo(), folder)
    for number, query in enumerate(queries):
        read = f"SELECT * FROM v{number} ORDER BY 1"
        assert lone_node.sql(read) == sql(postgres, read), query


def test_definitions_that_only_the_old_version_allowed_can_be_dumped(folder, stored_node, postgres):
    shard = stored_node("lax-definitions")
    # The key stays in force, and can be mended one side at a time, as the changelog says.
    shard.sql("ALTER TABLE entries ALTER id TYPE bigint, ALTER side TYPE way")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        shard.sql("DELETE FROM sides")
    shard.sql("ALTER TABLE sides ALTER side TYPE way")

    sql(postgres, "CREATE ROLE clerk")
    load_into(postgres, shard.conninfo(), folder)
    assert sql(postgres, "INSERT INTO entries DEFAULT VALUES RETURNING id > 1") == [(True,)]
    assert sql(postgres, "SELECT relowner::regrole::text FROM pg_class WHERE relname = 'numbers'") == [
        ("clerk",)
    ]
