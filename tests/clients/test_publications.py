"""Publications through psql and pg_dump, and who may make them."""

import psycopg
from postgres import postgres_program
from test_pg_dump import comparable, dump
from test_postgres_tools import psql

PUBLICATIONS = """
CREATE SCHEMA side; CREATE TABLE side.notes (body text); ALTER TABLE side.notes REPLICA IDENTITY FULL;
CREATE TABLE t (gone int, id int PRIMARY KEY, "Code" text NOT NULL UNIQUE, body bytea);
ALTER TABLE t DROP gone, REPLICA IDENTITY USING INDEX "t_Code_key";
CREATE PUBLICATION everything FOR ALL TABLES WITH (publish = 'insert, truncate');
CREATE PUBLICATION "Some" FOR TABLE t ("Code", id) WHERE ("Code" LIKE 'a%' AND id > 0), side.notes;
CREATE PUBLICATION of_side FOR TABLES IN SCHEMA side, public; COMMENT ON PUBLICATION of_side IS 'For audits'
"""


def test_psql_and_pg_dump_show_publications_as_on_postgres(folder, lone_node, postgres):
    tools, ours = postgres_program("psql").parent, lone_node.conninfo()
    psql(tools, postgres, "SET client_min_messages = error", PUBLICATIONS)
    (folder / "dump.sql").write_text(dump(postgres, "--no-owner").replace("= warning", "= error"))
    psql(tools, ours, file=folder / "dump.sql")
    assert comparable(dump(ours)) == comparable(dump(postgres))
    commands = r"\a", r"\dRp", r"\dRp+", r"\d t", r"\d+ side.notes", r"\dn side"
    assert comparable(psql(tools, ours, *commands)) == comparable(psql(tools, postgres, *commands))


def test_publishing_needs_the_rights_that_it_needs_on_postgres(lone_node, postgres):
    def states(conninfo):
        with psycopg.connect(conninfo, autocommit=True) as admin:
            admin.execute(PUBLICATIONS)
            admin.execute(
                "CREATE ROLE ann LOGIN PASSWORD 'secret'; CREATE TABLE hers (); ALTER TABLE hers OWNER TO ann"
            )
            with psycopg.connect(conninfo, user="ann", password="secret", autocommit=True) as ann:
                for connection, statement in [
                    (ann, "CREATE PUBLICATION p"),
                    (admin, f"GRANT CREATE ON DATABASE {admin.info.dbname} TO ann"),
                    (ann, "CREATE PUBLICATION p FOR ALL TABLES"),
                    (ann, "CREATE PUBLICATION p FOR TABLE t"),
                    (ann, "CREATE PUBLICATION p FOR TABLE hers"),
                    (admin, "GRANT ALL ON t TO ann"),
                    (ann, "ALTER PUBLICATION p ADD TABLE t"),
                    (ann, "ALTER PUBLICATION p SET TABLES IN SCHEMA public"),
                    (ann, 'ALTER PUBLICATION "Some" ADD TABLE hers'),
                    (ann, "DROP PUBLICATION everything"),
                    (admin, "ALTER PUBLICATION p OWNER TO CURRENT_USER"),
                    (ann, "ALTER PUBLICATION p RENAME TO q"),
                ]:
                    try:
                        yield connection.execute(statement).statusmessage
                    except psycopg.Error as error:
                        yield error.sqlstate

    ours, theirs = (list(states(conninfo)) for conninfo in (lone_node.conninfo(), postgres))
    assert ours == theirs
    assert ours.count("42501") == 8
