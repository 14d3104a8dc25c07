"""Labels, types and sequences that change while a statement waits, or after its transaction's snapshot."""

from peers import Pair, Peer, Statement
from test_waiting_statements import await_wait

TABLES = """
    DROP SCHEMA IF EXISTS books CASCADE; CREATE SCHEMA books; SET search_path = books;
    CREATE TYPE state AS ENUM ('open', 'held'); CREATE DOMAIN amount AS numeric(12, 0);
    CREATE TABLE payments (id int PRIMARY KEY, state state, amount numeric, number int);
    CREATE TABLE notes (state text); CREATE SEQUENCE numbers;
    INSERT INTO payments VALUES (1, 'held', 10.25); INSERT INTO notes VALUES ('held')"""
RENAMES = "ALTER TYPE state RENAME VALUE 'held' TO 'frozen'; ALTER TYPE state RENAME VALUE 'open' TO 'held'"
SWAP = f"{RENAMES}; INSERT INTO payments VALUES (2, 'held')"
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
    return waiter.receive(statement), holder.run(AFTERWARDS)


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
        assert theirs[0].state == "00000", case
        assert behind(lone_node.conninfo(), *case) == theirs, case


def test_a_domain_is_altered_while_an_unrelated_one_is_dropped(lone_node, postgres):
    for conninfo in (postgres, lone_node.conninfo()):
        for change, state in [("ADD CHECK (VALUE > 0)", "00000"), ("ADD CHECK (VALUE > 5)", "23514")]:
            payer, migration = sessions(conninfo)
            other = Peer(conninfo)
            assert (
                payer.run(
                    "CREATE TABLE fees (fee amount); CREATE DOMAIN tag AS text; CREATE TABLE tags (tag tag)"
                ).state
                == "00000"
            )
            assert payer.run("BEGIN; INSERT INTO fees VALUES (5)").state == "00000"
            statement = Statement(f"ALTER DOMAIN amount {change}")
            migration.send(statement)
            await_wait(migration, other)
            assert other.run("DROP TABLE books.tags; DROP DOMAIN books.tag").state == "00000"
            payer.run("COMMIT")
            assert migration.receive(statement).state == state, change


def under_an_old_snapshot(conninfo, meanwhile, statement, access="READ WRITE"):
    other, old = sessions(conninfo)
    old.run(f"BEGIN ISOLATION LEVEL REPEATABLE READ {access}; SELECT 1")
    assert other.run(meanwhile).state == "00000"
    answer = old.run(statement)
    old.run("COMMIT")
    return answer, other.run(f"{AFTERWARDS}; SELECT * FROM notes ORDER BY 1")


def test_an_old_snapshot_takes_the_newest_labels(lone_node, postgres):
    for meanwhile in (RENAMES, "ALTER TYPE state ADD VALUE 'frozen' BEFORE 'held'"):
        for statement in [
            "TABLE payments",
            "SELECT id FROM payments WHERE state = 'frozen'",
            Statement("SELECT id FROM payments WHERE state = $1", parameters=["held"]),
            "SELECT enum_range(NULL::state)::text, 'open'::state",
            "SELECT enum_range(NULL::state)::text, enum_last(NULL::state)",
            "INSERT INTO notes SELECT state::text FROM payments",
            "INSERT INTO payments VALUES (3, 'held'), (4, 'frozen')",
            "UPDATE payments SET state = state::text::state",
            "UPDATE payments SET state = 'open'",
            "CREATE TABLE refunds (state state DEFAULT 'held'); INSERT INTO refunds DEFAULT VALUES;"
            " INSERT INTO payments SELECT 3, state FROM refunds; DROP TABLE refunds",
            TO_TEXT,
            "ALTER TABLE notes ALTER state TYPE state USING state::state",
            "ALTER TABLE payments ADD next state DEFAULT 'frozen'; TABLE payments",
            "ALTER TABLE payments ADD CHECK (state <> 'frozen' OR id = 1)",
            "ALTER TYPE state RENAME VALUE 'held' TO 'mine'; TABLE payments; ROLLBACK",
        ]:
            case = meanwhile, statement
            ours, theirs = (under_an_old_snapshot(each, *case) for each in (lone_node.conninfo(), postgres))
            assert ours == theirs, case


def test_an_old_snapshot_stores_a_label_that_it_renamed_itself(lone_node, postgres):
    own = "ALTER TYPE state RENAME VALUE 'held' TO 'mine'; INSERT INTO payments VALUES (3, 'mine')"
    for meanwhile in ("CREATE SEQUENCE unrelated", RENAMES):
        ours, theirs = (
            under_an_old_snapshot(each, meanwhile, own) for each in (lone_node.conninfo(), postgres)
        )
        assert ours == theirs, meanwhile
        assert ours[0].state == "00000", meanwhile


def test_a_read_only_snapshot_keeps_labels_that_fit_its_catalog(lone_node):
    """As pg_dump needs. PostgreSQL mixes the two."""
    read = "SELECT enumlabel FROM pg_enum ORDER BY 1; SELECT state FROM payments WHERE state = 'held'"
    answer, _ = under_an_old_snapshot(lone_node.conninfo(), SWAP, read, "READ ONLY")
    assert answer.rows == [[b"held"], [b"open"], [b"held"]]


def test_a_statement_that_waited_for_a_row_takes_the_newest_labels(lone_node):
    """PostgreSQL gives the same, unless the session has the old name in its cache."""
    for statement in [
        "UPDATE payments SET number = length(state::text) RETURNING number, state",
        "DELETE FROM payments RETURNING length(state::text), state",
        "SELECT length(state::text), state FROM payments FOR UPDATE",
        "INSERT INTO payments AS p VALUES (1) ON CONFLICT (id) DO UPDATE SET number = length(p.state::text)"
        " RETURNING number, state",
        "UPDATE payments SET state = state::text::state RETURNING 6, state",
    ]:
        assert behind(lone_node.conninfo(), RENAMES, statement)[0].rows == [[b"6", b"frozen"]], statement


def test_an_open_cursor_takes_the_newest_labels(lone_node, postgres):
    def fetched(conninfo, level):
        other, reader = sessions(conninfo)
        reader.run(f"BEGIN ISOLATION LEVEL {level}")
        reader.run("DECLARE c CURSOR FOR SELECT state, state::text FROM payments")
        assert other.run(RENAMES).state == "00000"
        return reader.run("FETCH c; COMMIT").rows

    for level in ("READ COMMITTED", "REPEATABLE READ"):
        assert fetched(lone_node.conninfo(), level) == fetched(postgres, level) == [[b"frozen", b"frozen"]]


def test_an_old_snapshot_casts_by_the_newest_constraints_of_a_domain(lone_node, postgres):
    case = "ALTER DOMAIN amount ADD CHECK (VALUE < 5)", "INSERT INTO notes VALUES (7::amount::text)"
    ours, theirs = (under_an_old_snapshot(each, *case) for each in (lone_node.conninfo(), postgres))
    assert ours == theirs
    assert ours[0].state == "23514"


def test_an_old_snapshot_stores_no_default_that_its_domain_has_lost(lone_node):
    other, old = sessions(lone_node.conninfo())
    other.run("CREATE TABLE fees (fee amount)")
    for change, state in [
        ("SET DEFAULT 2", "40001"),
        ("ADD CHECK (VALUE > 0)", "00000"),
        ("DROP DEFAULT", "40001"),
    ]:
        old.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        assert other.run(f"ALTER DOMAIN amount {change}").state == "00000"
        assert old.run("INSERT INTO fees DEFAULT VALUES").state == state, change
        old.run("ROLLBACK")


def test_an_old_snapshot_draws_from_no_sequence_that_was_replaced(lone_node):
    new = "CREATE SEQUENCE numbers"
    for meanwhile, name, state in [
        (f"ALTER SEQUENCE numbers RENAME TO retired; {new}", "numbers", "40001"),
        (f"ALTER SEQUENCE numbers RENAME TO retired; {new}", "books.numbers", "40001"),
        (f"DROP SEQUENCE numbers; {new}", "numbers", "40001"),
        (f"ALTER SCHEMA books RENAME TO retired; CREATE SCHEMA books; {new}", "books.numbers", "40001"),
        ("CREATE SCHEMA first; CREATE SEQUENCE first.numbers", "numbers", "40001"),
        ("ALTER SEQUENCE numbers RESTART 7; CREATE SEQUENCE other", "numbers", "00000"),
    ]:
        for call in (f"nextval('{name}')", f"setval('{name}', 5)"):
            other, old = sessions(lone_node.conninfo())
            old.run("SET search_path = first, books; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            assert other.run(meanwhile).state == "00000"
            assert old.run(f"SELECT {call}").state == state, (meanwhile, call)
            old.run("ROLLBACK")
            assert other.run("DROP SCHEMA IF EXISTS retired, first CASCADE").state == "00000"


def test_an_old_snapshot_writes_to_no_table_that_was_replaced(lone_node):
    copy = "CREATE SCHEMA first; CREATE TABLE first.notes (state text)"
    retire = "ALTER SCHEMA books RENAME TO retired"
    for meanwhile, own, name, state in [
        (f"{copy}; {retire}; ALTER SCHEMA first RENAME TO books", "", "books.notes", "40001"),
        (retire, "", "books.notes", "40001"),
        (copy, "", "notes", "40001"),
        ("CREATE SCHEMA first; CREATE TABLE first.other ()", "", "notes", "00000"),
        ("CREATE TABLE other ()", copy, "books.notes", "00000"),
        ("CREATE TABLE other ()", retire, "retired.notes", "00000"),
    ]:
        for write in (f"INSERT INTO {name} VALUES ('new')", f"DELETE FROM {name}"):
            other, old = sessions(lone_node.conninfo())
            old.run("SET search_path = first, books; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            assert other.run(meanwhile).state == "00000"
            assert old.run(f"{own}; {write}").state == state, (meanwhile, own, write)
            old.run("ROLLBACK")
            assert other.run("DROP SCHEMA IF EXISTS retired, first CASCADE").state == "00000"


def test_an_old_snapshot_draws_from_a_sequence_that_it_has_replaced_itself(lone_node):
    own = "ALTER SEQUENCE numbers RENAME TO retired; CREATE SEQUENCE numbers START 7"
    draws = "SELECT nextval('numbers'), nextval('retired')"
    answer, _ = under_an_old_snapshot(lone_node.conninfo(), "CREATE TABLE unrelated ()", f"{own}; {draws}")
    assert answer.rows == [[b"7", b"1"]]


def test_an_update_tests_only_the_domains_that_it_assigns(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    assert pair.check("""
        SET TimeZone = 'UTC'; CREATE DOMAIN due AS timestamptz CHECK (extract(hour FROM VALUE) = 12);
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
        CREATE TABLE holds (id int PRIMARY KEY, account int REFERENCES accounts ON UPDATE CASCADE,
                            n int, due due);
        INSERT INTO holds SELECT n, 1, 0, '2024-01-01 12:00' FROM generate_series(1, 30) n""")
    assert pair.check("SET TimeZone = 'Asia/Tokyo'")
    upsert = "INSERT INTO holds (id, due) VALUES ({}, '2024-01-01 {}:00') ON CONFLICT (id) DO UPDATE SET {}"
    for text in [
        "UPDATE holds SET n = 1",
        "UPDATE holds SET id = 31 WHERE id = 30",
        "UPDATE accounts SET id = 2",
        "UPDATE holds SET due = due + '1 day'",
        upsert.format(1, 12, "n = 2"),
        upsert.format(1, 12, "due = holds.due + '1 day'"),
        upsert.format(99, 13, "n = 2"),
    ]:
        assert pair.check(text), pair.tally.differences
    assert pair.tally.states["23514"] == 3


def test_an_old_snapshot_retries_an_update_whose_row_was_filled_for_a_new_constraint(lone_node):
    other, old = sessions(lone_node.conninfo())
    other.run("CREATE TABLE fees (n int, fee amount); INSERT INTO fees VALUES (1, NULL)")
    old.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    assert other.run("UPDATE fees SET fee = 0; ALTER DOMAIN amount SET NOT NULL").state == "00000"
    assert old.run("UPDATE fees SET n = 2").state == "40001"
