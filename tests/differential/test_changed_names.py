"""Labels, types and sequences that change while a statement waits, or after its transaction's snapshot."""

from peers import Peer, Statement
from test_waiting_statements import await_wait

TABLES = """
    DROP SCHEMA IF EXISTS books CASCADE; CREATE SCHEMA books; SET search_path = books;
    CREATE TYPE state AS ENUM ('open', 'held'); CREATE DOMAIN amount AS numeric(12, 0);
    CREATE TABLE payments (id int PRIMARY KEY, state state, amount numeric, number int);
    CREATE TABLE notes (state text); CREATE SEQUENCE numbers;
    INSERT INTO payments VALUES (1, 'held', 10.25); INSERT INTO notes VALUES ('held')"""
SWAP = (
    "ALTER TYPE state RENAME VALUE 'held' TO 'frozen'; ALTER TYPE state RENAME VALUE 'open' TO 'held';"
    " INSERT INTO payments VALUES (2, 'held')"
)
TO_TEXT = "ALTER TABLE payments ALTER state TYPE text"
NUMBERED = "ALTER TABLE payments ALTER number SET DEFAULT nextval('numbers')"
AFTERWARDS = "INSERT INTO payments (id, state) VALUES (9, 'held'); SELECT * FROM payments ORDER BY id"


def sessions(conninfo):
    first, second = Peer(conninfo), Peer(conninfo)
    assert first.run(TABLES).state == second.run("SET search_path = books").state == "00000"
    return first, second


def behind(conninfo, first, second):
    holder, waiter = sessions(conninfo)
    assert holder.run(f"BEGIN; UPDATE payments SET id = id; {first}").state == "00000"
    statement = Statement(second)
    waiter.send(statement)
    await_wait(waiter, Peer(conninfo))
    holder.run("COMMIT")
    return waiter.receive(statement).state, holder.run(AFTERWARDS)


def test_ddl_that_waited_takes_the_newest_names(lone_node, postgres):
    for case in [
        (SWAP, TO_TEXT),
        (SWAP, "ALTER TABLE payments ADD next state DEFAULT 'held'"),
        (SWAP, "ALTER TABLE payments ADD CHECK (state <> 'held' OR id > 1)"),
        (SWAP, "CREATE UNIQUE INDEX ON payments ((id * 0)) WHERE state = 'held'"),
        (
            "ALTER DOMAIN amount RENAME TO whole; CREATE DOMAIN amount AS numeric(12, 2)",
            "ALTER TABLE payments ALTER amount TYPE amount",
        ),
        ("ALTER SEQUENCE numbers RENAME TO old; CREATE SEQUENCE numbers START 1000", NUMBERED),
        ("CREATE SEQUENCE later", NUMBERED.replace("numbers", "later")),
        ("ALTER TYPE state ADD VALUE 'new'", "ALTER TABLE payments ALTER state SET DEFAULT 'new'"),
    ]:
        theirs = behind(postgres, *case)
        assert theirs[0] == "00000", case
        assert behind(lone_node.conninfo(), *case) == theirs, case


def under_an_old_snapshot(conninfo, meanwhile, statement):
    other, old = sessions(conninfo)
    old.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    assert other.run(meanwhile).state == "00000"
    state = old.run(statement).state
    old.run("ROLLBACK")
    return state


def test_an_old_snapshot_stores_no_label_that_has_been_renamed(lone_node):
    for write in [
        "INSERT INTO payments VALUES (3, 'held')",
        "UPDATE payments SET state = 'open'",
        TO_TEXT,
        "ALTER TABLE notes ALTER state TYPE state USING state::state",
        "CREATE TABLE refunds (state state DEFAULT 'held')",
    ]:
        assert under_an_old_snapshot(lone_node.conninfo(), SWAP, write) == "40001", write
        added = "ALTER TYPE state ADD VALUE 'new' BEFORE 'held'"
        assert under_an_old_snapshot(lone_node.conninfo(), added, write) == "00000", write
    assert under_an_old_snapshot(lone_node.conninfo(), SWAP, "TABLE payments") == "00000"
    own = "ALTER TYPE state RENAME VALUE 'held' TO 'mine'; INSERT INTO payments VALUES (3, 'mine')"
    assert under_an_old_snapshot(lone_node.conninfo(), "CREATE TABLE unrelated ()", own) == "00000"
