"""A large batch under a row trigger stays within query_memory, and its commit outlasts statement_timeout."""

import psycopg
import pytest
from harness import connect

DEFERRED = "CONSTRAINT TRIGGER touch AFTER INSERT ON t INITIALLY DEFERRED"
GUARD = "PERFORM set_config('ledger.busy', lpad(new.id::text, 20000), true);"
TIMEOUT = "SET statement_timeout = '2s'"


@pytest.fixture
def session(new_shard):
    node = new_shard().up(standbys=0, settings=["query_memory=64MiB"])
    with connect(node.conninfo(), autocommit=True) as opened:
        opened.execute("CREATE TABLE t (id int PRIMARY KEY, fee int)")
        yield opened


def add_trigger(session, body, trigger="TRIGGER touch BEFORE INSERT ON t", clause=""):
    session.execute(f"""
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql {clause} AS $$BEGIN {body} RETURN new; END$$;
        CREATE {trigger} FOR EACH ROW EXECUTE FUNCTION touch()""")


@pytest.mark.parametrize(
    ("body", "clause"),
    [
        (GUARD, ""),
        (f"BEGIN {GUARD} EXCEPTION WHEN unique_violation THEN NULL; END;", ""),
        (GUARD, "SET search_path = public"),
    ],
    ids=["plain", "with a handler", "with a SET clause"],
)
def test_a_trigger_sets_a_guard_for_each_row(session, body, clause):
    add_trigger(session, body, clause=clause)
    guard = "SELECT trim(current_setting('ledger.busy'))"
    session.execute("BEGIN; SET LOCAL ledger.busy = 'no'; SAVEPOINT s")
    session.execute("INSERT INTO t SELECT generate_series(1, 5000)")
    assert session.execute(guard).fetchone() == ("5000",)
    session.execute("ROLLBACK TO s")
    assert session.execute(guard).fetchone() == ("no",)


def test_a_joined_update_knows_all_the_rows_that_it_has_changed(session):
    rows = 3_800_000
    session.execute(f"INSERT INTO t SELECT generate_series(0, {rows})")
    add_trigger(
        session,
        "IF new.fee = 2 THEN DELETE FROM t WHERE id = 0; END IF;",
        "TRIGGER touch BEFORE UPDATE ON t",
    )

    def update(fee, last, again):
        ids = f"SELECT generate_series(1, {last}) UNION ALL SELECT generate_series({again}, {last}, 997)"
        return session.execute(f"UPDATE t SET fee = {fee} FROM ({ids}) s (n) WHERE id = n").rowcount

    assert update(1, rows, again=1) == rows
    with pytest.raises(psycopg.errors.TriggeredDataChangeViolation):
        update(2, 250_000, again=0)


@pytest.mark.parametrize("batch", ["INSERT INTO t VALUES (1)", "BEGIN; INSERT INTO t VALUES (1); COMMIT"])
def test_deferred_triggers_outlast_the_statement_timeout(session, batch):
    add_trigger(session, "PERFORM pg_sleep(3);", DEFERRED)
    session.execute(TIMEOUT)
    session.execute(batch)
    assert session.execute("SELECT id FROM t").fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("batch", "message"),
    [
        ("DO 'BEGIN INSERT INTO t VALUES (1); COMMIT; END'", "statement timeout"),
        ("INSERT INTO t VALUES (1); SET CONSTRAINTS ALL IMMEDIATE", "statement timeout"),
        ("SET transaction_timeout = '3s'; INSERT INTO t VALUES (1)", "transaction timeout"),
    ],
    ids=["procedure", "SET CONSTRAINTS", "transaction"],
)
def test_other_limits_still_end_deferred_triggers(session, batch, message):
    add_trigger(session, "PERFORM pg_sleep(60);", DEFERRED)
    session.execute(TIMEOUT)
    with pytest.raises(psycopg.Error, match=message):
        session.execute(batch)
