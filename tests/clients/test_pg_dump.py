"""The way out: stock pg_dump reads Tideline, and PostgreSQL loads the result."""

import re
from pathlib import Path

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
