"""Functions, procedures, aggregates, triggers and the richer types, as psql and pg_dump see them."""

from pathlib import Path

import pytest
from harness import sql
from postgres import postgres_program
from test_postgres_tools import psql, run

OF_ROUTINES = [
    r"\df",
    r"\df util.*",
    r"\sf apply",
    r"\sf widest",
    r"\dT leg",
    r"\d leg",
    r"\d purses",
    "SELECT obj_description(oid, 'pg_proc'), proacl IS NULL FROM pg_proc WHERE proname = 'apply'",
    "SELECT obj_description(oid, 'pg_trigger') FROM pg_trigger ORDER BY tgname",
    "SELECT relacl::text LIKE '%,=t/%' FROM pg_class WHERE relname = 'purses'",
    "SELECT (about(p)).* FROM purses p",
    "SELECT * FROM apply(ARRAY[('p1', 0, 'open', '')::leg])",
]
OF_TYPES = [r"\d entries", r"\da", r"\df", "SELECT * FROM entries ORDER BY id", "SELECT * FROM newest"]


@pytest.mark.parametrize(("schema", "questions"), [("routines", OF_ROUTINES), ("column_types", OF_TYPES)])
def test_they_pass_through_dumps_in_both_directions(folder, lone_node, postgres, schema, questions):
    tools, ours, dump = postgres_program("psql").parent, lone_node.conninfo(), folder / "dump.sql"
    psql(tools, postgres, file=Path(__file__).with_name(f"{schema}.sql"))
    expected = psql(tools, postgres, *questions)
    sql(postgres, "CREATE DATABASE again")
    for source, target in ((postgres, ours), (ours, f"{postgres} dbname=again")):
        run(tools / "pg_dump", "--no-owner", "-f", dump, source)
        psql(tools, target, file=dump)
        assert psql(tools, target, *questions) == expected
