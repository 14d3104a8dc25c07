"""A row that was linked to a lost one only after the target is found, or salvage says that it is not sure."""

import json

import pytest
from harness import free_ports

from tests.cluster.test_salvage_doubts import start
from tests.cluster.test_salvage_identity import DELETE, TABLES, salvage_after

KEY = "ALTER TABLE april ADD FOREIGN KEY (payer) REFERENCES accounts ON DELETE {};"
CASCADE = KEY.format("CASCADE")
RELINK = "UPDATE april SET payer = 1 WHERE id = 2;"


def test_salvage_finds_or_doubts_a_row_that_was_linked_after_the_moment(new_shard):
    shard = start(new_shard)
    default = "INSERT INTO accounts VALUES (0); ALTER TABLE april ALTER payer SET DEFAULT 0;"
    for schema, steps, doubt in (
        (CASCADE, RELINK + DELETE, "other rows"),
        (CASCADE, "UPDATE april SET payer = 1 WHERE id = 3;" + DELETE, "other rows"),
        (CASCADE, RELINK + DELETE + "INSERT INTO april VALUES (2, NULL)", "other rows"),
        ("", CASCADE + RELINK + DELETE, "other rows"),
        (KEY.format("SET NULL"), RELINK + DELETE, "other links"),
        (
            default + KEY.format("SET DEFAULT"),
            "UPDATE april SET payer = 1 WHERE id = 3;" + DELETE,
            "other links",
        ),
        (
            "ALTER TABLE april DROP CONSTRAINT april_pkey; DELETE FROM april WHERE id = 1;" + CASCADE,
            RELINK + DELETE,
            "no primary key",
        ),
    ):
        assert doubt in salvage_after(shard, schema, steps), steps


WALLETS = "CREATE TABLE wallets (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE);"
TO_WALLETS = "ALTER TABLE april ADD wallet int REFERENCES wallets ON DELETE CASCADE;"
TO_NEW_WALLET = "INSERT INTO wallets VALUES (7, 1); UPDATE april SET wallet = 7 WHERE id = 2;"
DROP_KEY = "ALTER TABLE april DROP CONSTRAINT april_payer_fkey;"
INDIRECT_LINKS = {
    "through a new row": (WALLETS + TO_WALLETS, TO_NEW_WALLET, "other rows"),
    "through a new row and a new column": (WALLETS, TO_WALLETS + TO_NEW_WALLET, "on new columns"),
    "by a key that now cascades": (KEY.format("SET NULL"), DROP_KEY + CASCADE + RELINK, "other rows"),
    "by a key that now clears": (
        CASCADE + "DELETE FROM april WHERE id = 1;",
        DROP_KEY + KEY.format("SET NULL") + RELINK,
        "other links",
    ),
    "by a value that passed to the lost row": (
        "ALTER TABLE accounts ADD code int UNIQUE; UPDATE accounts SET code = id;"
        "DELETE FROM april WHERE id = 1;",
        "UPDATE accounts SET code = NULL; UPDATE accounts SET code = 2 WHERE id = 1;"
        + CASCADE.replace("accounts", "accounts (code)"),
        "other rows",
    ),
}


@pytest.mark.parametrize("way", INDIRECT_LINKS)
def test_so_it_does_if_the_row_was_linked(new_shard, way):
    schema, steps, doubt = INDIRECT_LINKS[way]
    assert doubt in salvage_after(start(new_shard), schema, steps + DELETE)


def test_so_it_does_without_a_window_and_after_a_rewrite(lone_node, new_shard, tmp_path):
    copy = ("--work-dir", tmp_path, "--port", free_ports())
    assert "other rows" in salvage_after(lone_node, CASCADE, RELINK + DELETE, "accounts", *copy)
    rewrite = "ALTER TABLE april ADD n float DEFAULT random();"
    assert "other rows" in salvage_after(
        start(lambda _: new_shard("held")), CASCADE, rewrite + RELINK + DELETE
    )


def test_other_writes_to_a_referring_table_leave_no_doubt(new_shard):
    shard = start(new_shard)
    writes = "INSERT INTO april VALUES (4, NULL); UPDATE april SET payer = 2 WHERE id >= 2;"
    for action in ("CASCADE", "SET NULL"):
        assert not salvage_after(shard, KEY.format(action), writes + DELETE)
        assert shard.sql("TABLE april ORDER BY id") == [(1, 1), (2, 2), (3, 2), (4, 2)]
    assert not salvage_after(shard, CASCADE, "DELETE FROM april WHERE id = 2;" + DELETE)
    assert not salvage_after(
        shard, KEY.format("SET NULL"), "UPDATE april SET payer = NULL WHERE id = 2;" + DELETE
    )


def doubts_before_commit(shard, mistake, *later, schema=CASCADE):
    shard.sql(f"DROP SCHEMA IF EXISTS salvaged CASCADE; DROP TABLE IF EXISTS april, accounts; {TABLES}")
    shard.sql(f"INSERT INTO accounts VALUES (5); {schema}")
    shard.sql(mistake)
    shard.await_archive()
    commit = shard.json("log", "--table", "accounts", "--limit", 1)[0]["lsn"]
    for statement in later:
        shard.sql(statement)
    done = shard.run("salvage", "accounts", "--before-commit", commit, "--json", check=False)
    doubts = " ".join(json.loads(done.stdout)["doubts"])
    assert done.returncode == bool(doubts)
    return doubts


def test_after_a_named_commit_only_what_a_later_deletion_may_have_taken_is_a_doubt(new_shard):
    shard = start(new_shard)
    assert not doubts_before_commit(shard, DELETE, "UPDATE april SET payer = 5; DELETE FROM april")
    assert "other rows" in doubts_before_commit(shard, RELINK + DELETE)
    second = ("UPDATE april SET payer = 5 WHERE id = 2", "DELETE FROM accounts WHERE id = 5")
    assert "other rows" in doubts_before_commit(shard, DELETE, *second)


def test_a_named_commit_settles_no_doubt_about_a_later_cascade_through_a_new_row(new_shard):
    later = (
        "INSERT INTO wallets VALUES (7, 5); UPDATE april SET wallet = 7; DELETE FROM accounts WHERE id = 5"
    )
    assert "lost rows of wallets" in doubts_before_commit(
        start(new_shard), DELETE, later, schema=WALLETS + TO_WALLETS
    )


def test_a_narrow_search_does_not_read_all_of_a_large_referring_table(new_shard):
    shard = start(new_shard)
    rows = "INSERT INTO april SELECT generate_series(10, 101000), NULL;" + CASCADE
    shard.sql(TABLES + rows)
    [(moment,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    shard.sql(DELETE)
    assert "too large" in shard.refusal("salvage", "accounts", "--to-lsn", moment, "--where", "id = 1")
    shard.run("salvage", "accounts", "--to-lsn", moment, "--into", "wide")


def test_its_tables_are_not_published(new_shard):
    shard = start(new_shard)
    shard.sql("CREATE PUBLICATION feed FOR ALL TABLES")
    assert not salvage_after(shard, CASCADE, DELETE)
    assert shard.sql("SELECT DISTINCT schemaname FROM pg_publication_tables") == [("public",)]
    assert shard.sql("TABLE salvaged.accounts") == [(1,)]
