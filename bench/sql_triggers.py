#!/usr/bin/env python3
"""Times writes with and without triggers on running servers: as one statement, and as one for each row."""

import argparse

from sql_functions import milliseconds

ROWS = 20_000
TRIGGERS = {
    "none": "SELECT",
    "before": "CREATE TRIGGER t BEFORE INSERT OR UPDATE ON fired FOR EACH ROW EXECUTE FUNCTION stamp()",
    "after": "CREATE TRIGGER t AFTER INSERT OR UPDATE ON fired FOR EACH ROW EXECUTE FUNCTION audit()",
    "deferred": "CREATE CONSTRAINT TRIGGER t AFTER INSERT OR UPDATE ON fired INITIALLY DEFERRED"
    " FOR EACH ROW EXECUTE FUNCTION verify()",
}
TABLES = f"""
DROP TABLE IF EXISTS fired, audited;
CREATE TABLE fired (id serial PRIMARY KEY, n bigint, at timestamptz); CREATE TABLE audited (id int, n bigint);
INSERT INTO fired (n) SELECT generate_series(1, {ROWS});
CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN NEW.at := now(); RETURN NEW; END';
CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO audited VALUES (NEW.id, NEW.n); RETURN NULL; END';
CREATE OR REPLACE FUNCTION verify() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN ASSERT (SELECT sum(n) FROM fired WHERE id = NEW.id) > 0; RETURN NULL; END';
"""
WRITES = {
    "update of all": "UPDATE fired SET n = n + 1",
    "insert of many": f"INSERT INTO fired (n) SELECT generate_series(1, {ROWS})",
    "single rows": f"DO 'BEGIN FOR i IN 1..{ROWS} LOOP UPDATE fired SET n = i WHERE id = i; END LOOP; END'",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("conninfo", nargs="+", help="a server whose tables may be replaced")
    servers = parser.parse_args().conninfo
    for kind, trigger in TRIGGERS.items():
        for server in servers:
            milliseconds(server, TABLES + trigger, repeats=1)
        for name, write in WRITES.items():
            print(f"| {kind}, {name} |", *(f"{milliseconds(server, write):.1f} |" for server in servers))


if __name__ == "__main__":
    main()
