"""pg_dump and psql on partitioned tables."""

from harness import sql
from postgres import postgres_program
from test_pg_dump import comparable, dump
from test_postgres_tools import psql, run

SCHEMA = """
CREATE TABLE accounts (id bigint PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE all_accounts PARTITION OF accounts FOR VALUES FROM (-5) TO (MAXVALUE);
CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY, at date, account bigint REFERENCES accounts,
    unit text NOT NULL DEFAULT 'EUR' CHECK (unit <> ''), PRIMARY KEY (id, at, unit)) PARTITION BY RANGE (at);
CREATE TABLE may PARTITION OF entries (unit DEFAULT 'CHF') FOR VALUES FROM ('2024-05-01') TO ('2024-06-01');
CREATE TABLE later PARTITION OF entries DEFAULT PARTITION BY LIST (unit);
CREATE TABLE later_euros PARTITION OF later FOR VALUES IN ('EUR', 'DEM');
CREATE INDEX ON entries (account, lower(unit)); CREATE INDEX ON may (unit);
CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER pass BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION pass();
ALTER TABLE may DISABLE TRIGGER pass;
CREATE PUBLICATION out FOR TABLE entries WITH (publish_via_partition_root);
INSERT INTO accounts VALUES (1); INSERT INTO entries (at, account) VALUES ('2024-05-02', 1), ('2025-01-01', 1)
"""


def test_dumps_and_descriptions_are_those_of_postgres(folder, lone_node, postgres):
    program = postgres_program("psql")
    for conninfo in lone_node.conninfo(), postgres:
        sql(conninfo, SCHEMA)
    for command in r"\d entries", r"\d+ entries", r"\d may", r"\d later", r"\d accounts", r"\d entries_pkey":
        assert run(program, "-Xc", command, lone_node.conninfo()) == run(program, "-Xc", command, postgres)
    for command in r"\d+ may", r"\d+ later_euros":
        assert run(program, "-Xc", command, lone_node.conninfo()) == run(program, "-Xc", command, postgres)
    assert "entries_pkey" in run(program, "-Xc", r"\dP", lone_node.conninfo())

    expected = comparable(dump(postgres))
    assert comparable(dump(lone_node.conninfo())) == expected
    (folder / "dump.sql").write_text(dump(lone_node.conninfo(), "--no-owner"))
    for conninfo in lone_node.conninfo(), postgres:
        sql(conninfo, "DROP TABLE accounts, entries; DROP FUNCTION pass; DROP PUBLICATION out")
        psql(program.parent, conninfo, file=folder / "dump.sql")
        assert comparable(dump(conninfo)) == expected
