"""Salvage follows what a migration has done since the moment that it reads, or says that it cannot."""

import json

import pytest
from harness import free_ports

from tests.cluster.test_salvage_doubts import start

PAYMENTS = "CREATE TABLE t (id int PRIMARY KEY, amount int); INSERT INTO t VALUES (1, 5)"
CARDS = f"""{PAYMENTS}; CREATE TABLE cards (id int PRIMARY KEY, account int);
    INSERT INTO cards VALUES (7, 1), (8, NULL)"""
WALLETS = """CREATE TABLE wallets (id int PRIMARY KEY REFERENCES t ON DELETE CASCADE);
    INSERT INTO wallets VALUES (1)"""


def salvage_after(shard, schema, statements, *words):
    """Runs the statements that salvage gives. Gives its reasons for not being sure."""
    shard.sql("DROP SCHEMA IF EXISTS salvaged CASCADE; DROP TABLE IF EXISTS t, cards, wallets")
    shard.sql(schema)
    if words:
        shard.run("backup", "create")
    [(moment,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    shard.sql(statements)
    shard.await_archive()
    done = shard.run("salvage", "t", "--to-lsn", moment, *words, "--json", check=False)
    assert done.stdout, done.stderr
    found = json.loads(done.stdout)
    shard.sql("".join(table["put_back"] for table in found["tables"]))
    reasons = " ".join(found["differences"] + found["doubts"])
    assert done.returncode == bool(reasons)
    return reasons


def test_a_younger_foreign_key_is_followed(new_shard):
    shard = start(new_shard)
    link = "ALTER TABLE cards RENAME account TO owner; ALTER TABLE cards ADD FOREIGN KEY (owner) REFERENCES t"
    for rest in (
        "ON DELETE CASCADE; DELETE FROM t",
        "ON DELETE SET NULL; DELETE FROM t",
        "; TRUNCATE t CASCADE",
    ):
        assert not salvage_after(shard, CARDS, f"{link} {rest}")
        assert shard.sql("TABLE cards ORDER BY 1") == [(7, 1), (8, None)]


def test_a_foreign_key_on_a_younger_column_is_a_doubt(new_shard):
    shard = start(new_shard)
    assert not salvage_after(shard, CARDS, f"{WALLETS}; DELETE FROM t")
    for parent in ("t", "wallets"):
        link = f"ALTER TABLE cards ADD owner int DEFAULT 1 REFERENCES {parent} ON DELETE CASCADE"
        assert "cards may have lost rows" in salvage_after(shard, CARDS, f"{WALLETS}; {link}; DELETE FROM t")


def test_a_foreign_key_that_came_and_went_is_a_doubt(new_shard):
    shard = start(new_shard)
    link = "ALTER TABLE cards ADD CONSTRAINT brief FOREIGN KEY (account) REFERENCES {} ON DELETE CASCADE"
    direct, unlink = link.format("t"), "ALTER TABLE cards DROP CONSTRAINT brief"
    for steps in (
        f"{direct}; DELETE FROM t; {unlink}",
        f"{direct}; TRUNCATE t CASCADE; {unlink}",
        f"{WALLETS}; {link.format('wallets')}; DELETE FROM t; {unlink}",
        f"{WALLETS}; {link.format('wallets')}; DELETE FROM t; DROP TABLE wallets CASCADE",
    ):
        assert "cards may have lost rows" in salvage_after(shard, CARDS, steps)
    crowd = f"{WALLETS}; DROP TABLE wallets;" * 200
    assert "Any table" in salvage_after(shard, CARDS, f"{direct}; {crowd} DELETE FROM t; {unlink}")
    assert not salvage_after(shard, f"{CARDS}; {direct}; {unlink}", "DELETE FROM t")
    assert not salvage_after(shard, CARDS, f"{WALLETS}; DELETE FROM t; DROP TABLE wallets")


def test_a_truncation_may_cascade_from_a_table_that_had_no_rows(new_shard):
    shard = start(new_shard)
    schema = f"{CARDS}; DELETE FROM t"
    link = "ALTER TABLE cards ADD owner int CONSTRAINT brief REFERENCES t"
    for rest in ("", "ALTER TABLE cards DROP CONSTRAINT brief"):
        assert "cards may have lost" in salvage_after(shard, schema, f"{link}; TRUNCATE t CASCADE; {rest}")
    assert not salvage_after(shard, schema, link)


def test_further_effects_of_a_cleared_link_are_doubts(new_shard):
    shard = start(new_shard)
    shard.sql("CREATE FUNCTION spare() RETURNS int LANGUAGE sql AS 'SELECT 2'")
    schema = f"""{PAYMENTS}; INSERT INTO t VALUES (2, 0);
        CREATE TABLE wallets (id int PRIMARY KEY, account int UNIQUE REFERENCES t ON DELETE {{}});
        CREATE TABLE cards (id int PRIMARY KEY, account int REFERENCES wallets (account) {{}});
        INSERT INTO wallets VALUES (1, 1)"""
    mistake = "DELETE FROM t WHERE id = 1"
    assert "by ON UPDATE" in salvage_after(shard, schema.format("SET NULL", "ON UPDATE CASCADE"), mistake)
    assert "varies" in salvage_after(shard, schema.format("SET DEFAULT DEFAULT spare()", ""), mistake)
    assert not salvage_after(shard, schema.format("SET DEFAULT DEFAULT 2", ""), mistake)


def test_a_sequence_that_began_again_is_moved_past_the_lost_rows(new_shard):
    shard = start(new_shard)
    for kind, following in (("serial", 4), ("int GENERATED ALWAYS AS IDENTITY (INCREMENT -1)", -4)):
        table = f"CREATE TABLE t (id {kind} PRIMARY KEY, amount int)"
        for mistake in ("TRUNCATE t RESTART IDENTITY", f"DROP TABLE t; {table}", "TRUNCATE t"):
            assert not salvage_after(shard, f"{table}; INSERT INTO t (amount) VALUES (1), (2), (3)", mistake)
            assert shard.sql("INSERT INTO t DEFAULT VALUES RETURNING id") == [(following,)]


def test_a_sequence_that_was_set_back_by_hand_is_a_doubt(new_shard):
    shard = start(new_shard)
    shard.sql("CREATE SEQUENCE ids")
    for kind, sequence in (("serial", "t_id_seq"), ("int DEFAULT nextval('ids')", "ids")):
        schema = (
            f"CREATE TABLE t (id {kind} PRIMARY KEY, amount int); INSERT INTO t (amount) VALUES (1), (2), (3)"
        )
        assert not salvage_after(shard, schema, "DELETE FROM t")
        for setting_back in (f"ALTER SEQUENCE {sequence} RESTART", f"SELECT setval('{sequence}', 1)"):
            doubt = salvage_after(shard, schema, f"DELETE FROM t; {setting_back}")
            shard.sql(doubt.partition("run:")[2])
            assert shard.sql("SELECT nextval(%s) > max(id) FROM t", [sequence]) == [(True,)]


def test_numbers_that_a_sequence_did_not_give_do_not_move_it(new_shard):
    shard = start(new_shard)
    for option, foreign, following in (
        ("START 1", 2**31 - 1, 3),
        ("MAXVALUE 9", 50, 3),
        ("INCREMENT 2", 50, 5),
    ):
        schema = f"""CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY ({option}) PRIMARY KEY, v int);
            INSERT INTO t (v) VALUES (1), (2); INSERT INTO t VALUES ({foreign}, 0)"""
        for mistake in ("TRUNCATE t", "TRUNCATE t RESTART IDENTITY"):
            assert not salvage_after(shard, schema, mistake)
            assert shard.sql("INSERT INTO t DEFAULT VALUES RETURNING id") == [(following,)]


def test_renamed_labels_are_noticed_inside_other_types(new_shard):
    shard = start(new_shard)
    shard.sql("""CREATE TYPE state AS ENUM ('paid', 'sent'); CREATE TYPE step AS (state state, day int);
        CREATE DOMAIN states AS state[]""")
    renames = (("paid", "spare"), ("sent", "paid"), ("spare", "sent"))
    swap = ";".join(f"ALTER TYPE state RENAME VALUE '{old}' TO '{new}'" for old, new in renames)
    for kind, value in (("step", "(paid,1)"), ("states", "{paid}")):
        schema = f"CREATE TABLE t (id int PRIMARY KEY, v {kind}); INSERT INTO t VALUES (1, '{value}')"
        assert "labels were renamed" in salvage_after(shard, schema, f"DELETE FROM t; {swap}")
        assert shard.sql("SELECT v FROM salvaged.t") == [(value,)]


@pytest.mark.parametrize("in_window", [False, True])
def test_old_units_do_not_come_back(new_shard, tmp_path, in_window):
    shard = start(new_shard) if in_window else new_shard().up(standbys=0)
    words = [] if in_window else ["--work-dir", tmp_path, "--port", free_ports()]
    convert = "ALTER TABLE t ALTER amount TYPE int USING amount * 100"
    assert "values converted" in salvage_after(
        shard, f"{PAYMENTS}; {convert}", f"DELETE FROM t; {convert}", *words
    )
    assert shard.sql("TABLE t") == []
    if in_window:
        assert not salvage_after(shard, f"{PAYMENTS}; {convert}", "TRUNCATE t")
        assert shard.sql("TABLE t") == [(1, 500)]


@pytest.mark.parametrize(("amount", "reason"), [(5, "under new keys"), (6, "changed primary keys")])
def test_outside_the_window_a_new_key_may_be_a_lost_rows(lone_node, tmp_path, amount, reason):
    words = ["--work-dir", tmp_path, "--port", free_ports()]
    assert reason in salvage_after(lone_node, PAYMENTS, f"UPDATE t SET id = 2, amount = {amount}", *words)
    assert amount == 6 or lone_node.sql("TABLE t") == [(2, 5)]


@pytest.mark.parametrize(
    ("kind", "widen", "key"),
    [
        ("int", "ALTER TABLE t ALTER id TYPE bigint", "5000000000"),
        ("varchar(1)", "ALTER TABLE t ALTER id TYPE text", "12"),
        ("digit", "ALTER TYPE digit ADD VALUE '2'", "2"),
    ],
    ids=["integer", "text", "enum"],
)
def test_a_new_key_need_not_fit_the_old_type(lone_node, tmp_path, kind, widen, key):
    schema = f"""CREATE TYPE digit AS ENUM ('1'); CREATE TABLE t (id {kind} PRIMARY KEY, amount int);
        INSERT INTO t VALUES ('1', 5)"""
    steps = f"BEGIN; {widen}; COMMIT; DELETE FROM t; INSERT INTO t VALUES ('{key}', 6)"
    words = ["--work-dir", tmp_path, "--port", free_ports()]
    assert "changed primary keys" in salvage_after(lone_node, schema, steps, *words)
    assert lone_node.sql("SELECT amount FROM t ORDER BY 1") == [(5,), (6,)]


def test_the_log_names_a_table_and_its_keys_after_rewrites(lone_node):
    lone_node.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int)")
    lone_node.sql("INSERT INTO other VALUES (1)")
    lone_node.sql("INSERT INTO t VALUES (7)")
    [(end,)] = lone_node.sql("SELECT pg_current_wal_lsn()::text")
    for rewrite in ("VACUUM FULL t", "VACUUM FULL other", "ALTER TABLE t ALTER id TYPE text"):
        lone_node.sql(rewrite)
    lone_node.await_archive()
    commits = lone_node.json("log", "--table", "t", "--to-lsn", end)
    assert [(w["table"], w["key"], c["certain"]) for c in commits for w in c["writes"]] == [
        ("t", "(7)", True)
    ]
