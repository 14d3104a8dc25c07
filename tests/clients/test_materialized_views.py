import re

from harness import sql
from postgres import postgres_program
from test_pg_dump import VIEW, comparable, dump
from test_postgres_tools import psql, run

SCHEMA = """
CREATE TABLE entries (id int PRIMARY KEY, account text, amount numeric(8, 2));
INSERT INTO entries VALUES (1, 'a', 5), (2, 'b', 7);
CREATE MATERIALIZED VIEW totals AS SELECT account, sum(amount) FROM entries GROUP BY ROLLUP (1);
CREATE MATERIALIZED VIEW large AS SELECT * FROM totals WHERE sum > 6;
CREATE MATERIALIZED VIEW later AS SELECT id, amount FROM entries WITH NO DATA;
CREATE MATERIALIZED VIEW keyed AS SELECT id, amount FROM entries GROUP BY id;
ALTER MATERIALIZED VIEW totals RENAME sum TO total;
CREATE UNIQUE INDEX ON totals (account);
COMMENT ON MATERIALIZED VIEW totals IS 'By account'; GRANT SELECT ON totals TO PUBLIC
"""


def test_they_are_dumped_and_described_as_in_postgres(folder, lone_node, postgres):
    program = postgres_program("psql")
    for conninfo in lone_node.conninfo(), postgres:
        sql(conninfo, SCHEMA)
    assert run(program, "-Xc", r"\d totals", lone_node.conninfo()) == run(
        program, "-Xc", r"\d totals", postgres
    )

    expected = comparable(re.sub(VIEW, "", dump(postgres)))
    (folder / "dump.sql").write_text(dump(lone_node.conninfo(), "--no-owner"))
    for conninfo in lone_node.conninfo(), postgres:
        sql(conninfo, "DROP TABLE entries CASCADE")
        psql(program.parent, conninfo, file=folder / "dump.sql")
        assert comparable(re.sub(VIEW, "", dump(conninfo))) == expected
        assert sql(conninfo, "SELECT * FROM large ORDER BY sum") == [("b", 7), (None, 12)]
