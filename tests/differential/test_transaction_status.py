"""`pg_xact_status` answers as on PostgreSQL 18."""

import psycopg
import pytest

ENDINGS = [
    "COMMIT",
    "ROLLBACK",
    "ROLLBACK TO p; COMMIT",
    "INSERT INTO paid VALUES (1); ROLLBACK TO p; COMMIT",
    "INSERT INTO paid VALUES (2), (2); COMMIT",
]


def answers_of(conninfo):
    with (
        psycopg.connect(conninfo, autocommit=True) as payer,
        psycopg.connect(conninfo, autocommit=True) as asker,
    ):
        payer.execute("CREATE TABLE paid (id int UNIQUE)")
        answers = []
        for ending in ENDINGS:
            payer.execute("BEGIN; SAVEPOINT p")
            [(own,)] = payer.execute("SELECT txid_current()")
            ask = f"SELECT pg_xact_status('{own}'), txid_status({own})"
            answers += [payer.execute(ask).fetchone(), asker.execute(ask).fetchone()]
            try:
                payer.execute(ending)
            except psycopg.errors.UniqueViolation:
                payer.execute("ROLLBACK")
            answers.append(asker.execute(ask).fetchone())
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            asker.execute(f"SELECT pg_xact_status('{own + 1_000_000}')")
        assert asker.execute("SELECT txid_status(3)").fetchone() != ("in progress",)
        return [*answers, asker.execute("SELECT pg_xact_status(NULL), pg_xact_status('0')").fetchone()]


def test_each_ending_has_its_status(lone_node, postgres):
    assert answers_of(lone_node.conninfo()) == answers_of(postgres)
