"""Where salvage cannot be sure, it says why and fails."""

import json

from harness import eventually

SCHEMA = """CREATE TYPE side AS ENUM ('debit', 'credit');
CREATE TABLE accounts (id int PRIMARY KEY, balance int, side side) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF accounts FOR VALUES FROM (0) TO (10);
CREATE TABLE high PARTITION OF accounts DEFAULT;
CREATE TABLE cards (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE,
    spare int DEFAULT 3 REFERENCES accounts ON DELETE SET DEFAULT);
INSERT INTO accounts SELECT n, 5, 'debit' FROM unnest(ARRAY[1, 2, 3, 4, 11]) AS n;
INSERT INTO cards VALUES (1, 1, 2)"""
DELETE = "DELETE FROM accounts WHERE id = 1;"


def start(new_shard):
    shard = new_shard("shard").up(standbys=0, settings=["history_window=1h"])
    eventually("the window opens", lambda: shard.status()["history"])
    return shard


def salvage_after(shard, statements, *words, exit_code=1):
    shard.sql("DROP SCHEMA IF EXISTS salvaged CASCADE")
    shard.sql("DROP TABLE IF EXISTS cards, accounts, old, high CASCADE; DROP TYPE IF EXISTS side, way")
    shard.sql(SCHEMA)
    [(moment,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    shard.sql(statements)
    done = shard.run("salvage", *(words or ["accounts"]), "--to-lsn", moment, "--json", check=False)
    assert done.returncode == exit_code and done.stdout, (statements, done)
    return json.loads(done.stdout)


def stored(found):
    return {table["stored_in"].removeprefix("salvaged."): table["rows"] for table in found["tables"]}


def test_rows_that_may_not_fit_are_stored_without_statements(new_shard):
    shard = start(new_shard)
    for migration, difference in {
        "ALTER TABLE accounts ALTER balance TYPE bigint USING balance * 100": "was integer and is bigint",
        "ALTER TABLE accounts RENAME TO old; CREATE TABLE accounts (LIKE old)": "another has its name",
        "ALTER TABLE accounts DROP balance; ALTER TABLE accounts ADD balance int": "another has its name",
        "ALTER TYPE side RENAME VALUE 'debit' TO 'owed'": "labels were renamed",
        "ALTER TABLE cards ADD pin int NOT NULL": "needs a value",
        "DROP TABLE cards; CREATE TABLE cards (id int PRIMARY KEY, account int)": "spare of cards is missing",
    }.items():
        found = salvage_after(shard, DELETE + migration)
        assert difference in found["differences"][0]
        assert stored(found) == {"accounts": 1, "cards": 1} or "USING" in migration
        assert not any(table["put_back"] for table in found["tables"])
        assert shard.sql("SELECT balance, side::text FROM salvaged.accounts WHERE id = 1") == [(5, "debit")]

    found = salvage_after(shard, "ALTER TABLE cards ALTER id TYPE text USING 'card ' || id", "cards")
    assert stored(found) == {"doubtful_cards": 1}


def test_changes_that_keep_the_values_leave_no_doubt(new_shard):
    shard = start(new_shard)
    for migration in (
        "ALTER TYPE side RENAME TO way; ALTER TYPE way ADD VALUE 'none' BEFORE 'debit'",
        "DROP TABLE cards; CREATE TABLE cards (spare int, account int, id int PRIMARY KEY)",
    ):
        found = salvage_after(shard, DELETE + migration, exit_code=0)
        shard.sql("".join(table["put_back"] for table in found["tables"]))
        assert shard.sql("SELECT side::text, spare FROM accounts a JOIN cards ON account = a.id") == [
            ("debit", 2)
        ]


def test_what_the_statements_leave_out_is_named(new_shard):
    shard = start(new_shard)
    found = salvage_after(shard, DELETE + "ALTER TABLE accounts DETACH PARTITION high")
    assert stored(found) == {"accounts": 1, "cards": 1}
    assert "high is no longer a partition" in found["doubts"][0]

    found = salvage_after(shard, "DELETE FROM accounts WHERE id <= 2", "accounts", "--where", "id = 1")
    assert "Salvage those first" in found["doubts"][0]

    for clearing in (
        "UPDATE cards SET account = NULL;" + DELETE,
        "ALTER TABLE cards ALTER spare SET DEFAULT 4; DELETE FROM accounts WHERE id = 2",
    ):
        found = salvage_after(shard, clearing)
        cards = shard.sql("TABLE cards")
        shard.sql("".join(table["put_back"] for table in found["tables"]))
        assert "was cleared" in found["doubts"][0] and shard.sql("TABLE cards") == cards


def test_a_row_that_was_given_another_key_is_not_put_back_beside_itself(new_shard):
    shard = start(new_shard)
    for key in (5, 15):  # The second is in another partition.
        found = salvage_after(shard, f"UPDATE accounts SET id = {key} WHERE id = 4")
        assert stored(found) == {"doubtful_accounts": 1}
    assert not stored(
        salvage_after(shard, "BEGIN; UPDATE accounts SET id = 5 WHERE id = 4; ROLLBACK", exit_code=0)
    )


def test_the_cascades_of_a_table_without_a_primary_key_are_followed(new_shard):
    shard = start(new_shard)
    shard.sql("""CREATE TABLE banks (code int UNIQUE); INSERT INTO banks VALUES (7);
        CREATE TABLE payees (id int PRIMARY KEY, bank int REFERENCES banks (code) ON DELETE CASCADE);
        INSERT INTO payees VALUES (1, 7)""")
    [(moment,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    shard.sql("DELETE FROM banks")
    assert stored(shard.json("salvage", "banks", "--to-lsn", moment)) == {"banks": 1, "payees": 1}
