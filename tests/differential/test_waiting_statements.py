"""A statement that has waited for a row, on both servers: it follows the row, and judges it again."""

import pytest
from harness import eventually
from peers import Peer, Statement

TABLES = """
    DROP TABLE IF EXISTS waited_lines, waited_accounts, waited_plans, waited_invoices;
    CREATE TABLE waited_invoices (id int PRIMARY KEY);
    CREATE TABLE waited_lines (
        invoice int REFERENCES waited_invoices ON DELETE CASCADE ON UPDATE CASCADE,
        line int, amount int, place int UNIQUE, PRIMARY KEY (invoice, line));
    CREATE TABLE waited_plans (id int PRIMARY KEY, overdraft int);
    CREATE TABLE waited_accounts (id int PRIMARY KEY, plan int, balance int, held int);
    INSERT INTO waited_invoices VALUES (1);
    INSERT INTO waited_lines SELECT 1, n, 10, -n FROM generate_series(1, 30) n;
    INSERT INTO waited_plans VALUES (1, 1000), (2, 0);
    INSERT INTO waited_accounts VALUES (1, 1, 100, 10), (2, 1, 100, 10), (3, NULL, 60, 0)"""
CONTENTS = "SELECT * FROM waited_lines ORDER BY place; SELECT * FROM waited_accounts ORDER BY id"


def renumber(new_line, where="true"):
    return (
        f"UPDATE waited_lines SET line = -({new_line}) WHERE {where};"
        " UPDATE waited_lines SET line = -line WHERE line < 0"
    )


def reuse_key(times):
    again = "DELETE FROM waited_accounts WHERE id = 1; INSERT INTO waited_accounts VALUES (1, 2, 0, 0);"
    return "UPDATE waited_accounts SET id = 9 WHERE id = 1;" + again * times


# The last writes each line once, and so holds no lock on their invoice.
RENUMBERINGS = [
    renumber("line + 1"),
    renumber("31 - line"),
    renumber("line + 1", "line > 15"),
    ";".join(f"UPDATE waited_lines SET line = line + 1 WHERE line = {n}" for n in range(30, 0, -1)),
]
OVER_LINES = [
    "UPDATE waited_lines SET amount = amount + 1 WHERE invoice = 1",
    "UPDATE waited_lines SET amount = amount + line WHERE place < 0 AND line % 3 > 0 RETURNING *",
    "UPDATE waited_lines SET line = line + 100",
    "UPDATE waited_lines SET amount = id FROM waited_invoices WHERE id = invoice",
    "DELETE FROM waited_lines",
    "DELETE FROM waited_invoices",
    "UPDATE waited_invoices SET id = 2",
    "SELECT * FROM waited_lines FOR UPDATE",
]
CHANGES_OF_ACCOUNTS = [
    "UPDATE waited_accounts SET plan = 2 WHERE id <> 2",
    "UPDATE waited_accounts SET balance = 5 WHERE id = 1",
    "UPDATE waited_accounts SET balance = 200 * (id - 1)",
    "UPDATE waited_accounts SET id = id + 10, held = 60",
]
AVAILABLE = "LATERAL (SELECT a.balance - a.held AS available"
LOCKING_READS = [
    "SELECT * FROM waited_accounts a LEFT JOIN waited_plans p ON p.id = a.plan FOR UPDATE OF a",
    "SELECT * FROM waited_plans p RIGHT JOIN waited_accounts a ON p.overdraft < a.balance"
    " WHERE p.id IS NULL OR a.held < 50 ORDER BY a.id FOR SHARE OF a",
    "SELECT * FROM waited_accounts a LEFT JOIN waited_plans p ON p.id = a.plan"
    " LEFT JOIN waited_invoices i ON i.id = p.id FOR UPDATE OF a",
    f"SELECT * FROM waited_accounts a, {AVAILABLE}) x WHERE available >= 50 FOR UPDATE OF a",
    f"SELECT * FROM waited_accounts a, {AVAILABLE}) x, LATERAL (SELECT available * 2) y FOR UPDATE OF a",
    f"SELECT * FROM waited_accounts a LEFT JOIN {AVAILABLE} WHERE a.balance > 70) x ON true FOR UPDATE OF a",
    "SELECT * FROM waited_accounts a, waited_accounts b"
    " WHERE a.id < b.id AND a.balance + b.balance >= 200 FOR UPDATE",
    "SELECT balance, (SELECT balance + overdraft FROM waited_plans p WHERE p.id = plan) AS may_spend"
    " FROM waited_accounts ORDER BY may_spend, id FOR UPDATE",
    "SELECT * FROM (SELECT * FROM waited_accounts FOR UPDATE) a WHERE balance > 70",
]
CASES = {
    "renumbered keys": [(first, second) for first in RENUMBERINGS for second in OVER_LINES],
    "reused keys": [
        (reuse_key(times), "UPDATE waited_accounts SET balance = balance + 1") for times in (1, 255, 256, 512)
    ],
    "locking reads": [(first, second) for first in CHANGES_OF_ACCOUNTS for second in LOCKING_READS],
}


def await_wait(waiter, watcher):
    waits = f"SELECT cardinality(pg_blocking_pids({waiter.connection.backend_pid})) > 0"
    eventually("a wait for a lock", lambda: watcher.run(waits).rows == [[b"t"]])


def behind(conninfo, first, second):
    """The answer to `second`, which waits until `first` commits, and the tables afterwards."""
    holder, waiter, watcher = Peer(conninfo), Peer(conninfo), Peer(conninfo)
    assert holder.run(TABLES).state == holder.run(f"BEGIN; {first}").state == "00000"
    statement = Statement(second, ordered=False)
    waiter.send(statement)
    await_wait(waiter, watcher)
    holder.run("COMMIT")
    return waiter.receive(statement), watcher.run(CONTENTS).rows


@pytest.mark.parametrize("kind", CASES)
def test_a_statement_that_waited_gives_the_answer_of_postgres(lone_node, postgres, kind):
    for first, second in CASES[kind]:
        theirs = behind(postgres, first, second)
        assert theirs[0].state == "00000", theirs
        assert behind(lone_node.conninfo(), first, second) == theirs, f"{second}, behind {first[:200]}"


def test_a_lateral_query_stands_only_while_what_it_reads_is_unchanged(lone_node, postgres):
    read = (
        "SELECT * FROM waited_accounts a, LATERAL (SELECT max(overdraft) FROM waited_plans p"
        " WHERE p.id = a.plan) x FOR UPDATE OF a"
    )
    new_plan, new_balance = CHANGES_OF_ACCOUNTS[:2]
    assert behind(lone_node.conninfo(), new_balance, read) == behind(postgres, new_balance, read)
    assert behind(lone_node.conninfo(), new_plan, read)[0].state == "40001"


def test_a_row_that_is_judged_again_has_no_effect_if_a_cheaper_condition_fails(lone_node, postgres):
    def drawn(conninfo, statement):
        counter = Peer(conninfo)
        counter.run("DROP SEQUENCE IF EXISTS draws; CREATE SEQUENCE draws")
        where = "nextval('draws') + id > 0 AND balance > 70"
        answer, _ = behind(conninfo, CHANGES_OF_ACCOUNTS[1], statement.format(where))
        assert answer.state == "00000", answer
        return counter.run("SELECT nextval('draws')").rows

    for statement in (
        "DELETE FROM waited_accounts WHERE {}",
        "SELECT FROM waited_accounts WHERE {} FOR UPDATE",
    ):
        assert drawn(lone_node.conninfo(), statement) == drawn(postgres, statement) == [[b"3"]], statement


def test_a_subquery_judges_the_version_that_was_waited_for(lone_node, postgres):
    """As PostgreSQL's manual says. It does so itself only where it makes no join of the subquery."""
    for condition in [
        "NOT EXISTS (SELECT FROM waited_plans p WHERE p.id = plan AND overdraft = 0 {})",
        "EXISTS (SELECT FROM waited_plans p WHERE p.id = plan {})",
    ]:
        update = f"UPDATE waited_accounts SET held = 1 WHERE {condition} RETURNING id"
        theirs = behind(postgres, CHANGES_OF_ACCOUNTS[0], update.format("OFFSET 0"))
        assert theirs[0].state == "00000", theirs
        assert behind(lone_node.conninfo(), CHANGES_OF_ACCOUNTS[0], update.format("")) == theirs, condition


def test_postgres_judges_the_newest_version_under_one_of_its_plans(lone_node, postgres):
    """The forms mean the same, but PostgreSQL makes a join only of the plain one."""
    for condition in [
        "NOT EXISTS (SELECT FROM waited_plans p WHERE p.id = plan AND overdraft = 0)",
        "EXISTS (SELECT FROM waited_plans p WHERE p.id = plan)",
        "plan IN (SELECT id FROM waited_plans)",
    ]:
        forms = [
            f"UPDATE waited_accounts SET held = 1 WHERE ({condition}) {test} RETURNING id"
            for test in ("", "IS TRUE")
        ]
        joined, filtered = (behind(postgres, CHANGES_OF_ACCOUNTS[0], form) for form in forms)
        assert joined != filtered, condition
        for form in forms:
            assert behind(lone_node.conninfo(), CHANGES_OF_ACCOUNTS[0], form) == filtered, form


def test_a_condition_outside_a_locking_subquery_limits_what_it_locks(lone_node, postgres):
    for conninfo in (postgres, lone_node.conninfo()):
        holder, other = Peer(conninfo), Peer(conninfo)
        holder.run(TABLES)
        holder.run("BEGIN; SELECT * FROM (SELECT * FROM waited_plans FOR UPDATE) p WHERE id = 1")
        assert other.run("SELECT id FROM waited_plans FOR UPDATE SKIP LOCKED").rows == [[b"2"]]
        holder.run("ROLLBACK")


@pytest.mark.parametrize(
    ("table", "write"),
    [
        ("waited_invoices", "INSERT INTO waited_lines VALUES (1, 99)"),
        ("waited_notes", "DELETE FROM waited_plans"),
    ],
)
def test_exclusive_mode_keeps_the_check_of_a_key_out(lone_node, postgres, table, write):
    for conninfo in (postgres, lone_node.conninfo()):
        holder, other = Peer(conninfo), Peer(conninfo)
        holder.run(f"{TABLES}; CREATE TABLE waited_notes (plan int REFERENCES waited_plans)")
        assert holder.run(f"BEGIN; LOCK {table} IN EXCLUSIVE MODE").state == "00000"
        assert other.run(f"SET lock_timeout = '10ms'; {write}").state == "55P03"
        holder.run("ROLLBACK; DROP TABLE waited_notes")


def test_a_view_is_locked_as_a_table_is(lone_node, postgres):
    view = "CREATE OR REPLACE VIEW waited_fees AS SELECT {} AS fee"
    for conninfo in (postgres, lone_node.conninfo()):
        reader, other = Peer(conninfo), Peer(conninfo)
        reader.run(view.format(200) + "; CREATE VIEW waited_outer AS SELECT * FROM waited_fees")
        answer, _ = behind(
            conninfo,
            view.format(20),
            "UPDATE waited_accounts SET held = fee FROM waited_outer RETURNING held",
        )
        assert answer.rows == [[b"20"]] * 3

        reader.run("BEGIN; SELECT * FROM waited_outer")
        other.run("SET lock_timeout = '10ms'")
        for change in (view.format(7), "DROP VIEW waited_outer", "ALTER VIEW waited_fees RENAME TO other"):
            assert other.run(change).state == "55P03", change
        reader.run("ROLLBACK")


def test_a_writer_of_a_parent_adds_a_child_ahead_of_a_waiting_exclusive_lock(lone_node, postgres):
    for conninfo in (postgres, lone_node.conninfo()):
        payer, job, watcher = Peer(conninfo), Peer(conninfo), Peer(conninfo)
        payer.run(TABLES)
        payer.run("BEGIN; INSERT INTO waited_invoices VALUES (2)")
        lock = Statement("BEGIN; LOCK waited_invoices IN EXCLUSIVE MODE; COMMIT")
        job.send(lock)
        await_wait(job, watcher)
        assert payer.run("INSERT INTO waited_lines VALUES (2, 1); COMMIT").state == "00000"
        assert job.receive(lock).state == "00000"


def test_an_upsert_that_names_a_key_waits_for_those_who_share_it(lone_node, postgres):
    upsert = "INSERT INTO waited_lines VALUES (1, 1) ON CONFLICT (invoice, line) DO UPDATE SET "
    share = "SELECT FROM waited_lines FOR KEY SHARE"
    for conninfo in (postgres, lone_node.conninfo()):
        holder, other = Peer(conninfo), Peer(conninfo)
        holder.run(TABLES)
        for action, state in [
            ("invoice = excluded.invoice", "55P03"),
            ("place = waited_lines.place", "55P03"),
            ("line = 1 WHERE false", "55P03"),
            ("amount = 0", "00000"),
        ]:
            other.run(f"SET lock_timeout = '{'60s' if state == '00000' else '10ms'}'")
            for first, second in ((share, upsert + action), (upsert + action, share)):
                assert holder.run(f"BEGIN; {first}").state == "00000"
                assert other.run(second).state == state, (first, second)
                holder.run("ROLLBACK")
