"""The steps of "Get deleted rows back" in docs/recovery.md, under load."""

import json

import pytest
from harness import Payments, connect, eventually, free_ports

SCHEMA = r"""
CREATE TABLE accounts (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, holder text,
    parent bigint REFERENCES accounts ON DELETE CASCADE);
CREATE INDEX ON accounts (parent);
CREATE SCHEMA books;
CREATE TABLE books."Trans'fers" (code text, day date, payer bigint REFERENCES accounts ON DELETE CASCADE,
    payee bigint REFERENCES accounts ON DELETE CASCADE, PRIMARY KEY (day, code));
CREATE INDEX ON books."Trans'fers" (payer);
CREATE INDEX ON books."Trans'fers" (payee);
CREATE TABLE receipts (id int PRIMARY KEY, code text, day date, body text,
    FOREIGN KEY (day, code) REFERENCES books."Trans'fers" ON DELETE CASCADE);
CREATE TABLE cards (id int PRIMARY KEY, account bigint REFERENCES accounts ON DELETE SET NULL,
    spare bigint DEFAULT 12000 REFERENCES accounts ON DELETE SET DEFAULT);
INSERT INTO accounts (holder) SELECT 'holder ' || n FROM generate_series(1, 12000) AS n;
UPDATE accounts SET parent = id - 3000 WHERE id IN (8000, 11000);
INSERT INTO books."Trans'fers"
    SELECT n || ' "a\b", {''}', '2027-01-04', n, n + 1 FROM generate_series(1, 11999) AS n;
INSERT INTO receipts
    SELECT payer, code, day, repeat(md5(code), 1000) FROM books."Trans'fers" WHERE payer % 700 = 0;
INSERT INTO cards VALUES (1, 5, 6), (2, 9000, 9000);
"""
TABLES = ("accounts", 'books."Trans\'fers"', "receipts", "cards")


def contents(conninfo, as_of=""):
    with connect(conninfo, autocommit=True) as session:
        session.execute("SELECT set_config('tideline.as_of', %s, false)", [as_of])
        return [session.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall() for table in TABLES]


def unsure_salvage(shard, *words):
    done = shard.run("salvage", *words, "--json", check=False)
    assert done.returncode == 1 and done.stdout, done
    return json.loads(done.stdout)


@pytest.mark.parametrize(("window", "source"), [("1h", "history"), ("0s", "repository")])
def test_a_bad_delete_is_undone_with_its_cascades(new_shard, tmp_path, window, source):
    key = tmp_path / "key"
    key.touch(0o600)
    key.write_text("0123456789abcdef" * 4)
    shard = new_shard("shard").up(standbys=1, settings=[f"history_window={window}", f"repo_key_file={key}"])
    shard.sql(SCHEMA + Payments.TABLE)
    shard.run("backup", "create")
    conninfo, work_dir = shard.conninfo(), tmp_path / "work"
    whole = contents(conninfo)
    shard.sql("INSERT INTO cards VALUES (3, 7, 9000)")
    with Payments(conninfo) as load:
        load.await_more()
        shard.sql("DELETE FROM accounts WHERE id <= 6000")
        shard.sql("UPDATE cards SET account = 9001, spare = 12000 WHERE id = 3")
        load.await_more()
        shard.await_archive()
        mistake = shard.json("log", "--min-rows", 1000, "--table", "accounts")[-1]
        words = ["salvage", "accounts", "--before-commit", mistake["lsn"]]
        words += ["--work-dir", work_dir, "--port", free_ports(200)]
        found = shard.json(*words)
        shard.sql("".join(table["put_back"] for table in found["tables"]))
    load.check(conninfo)

    assert found["source"] == source
    assert [(table["table"], table["kind"], table["rows"]) for table in found["tables"]] == [
        ("accounts", "lost", 6002),
        (TABLES[1], "lost", 6004),
        ("receipts", "lost", 8),
        ("cards", "unlinked", 2),
    ]
    assert shard.sql("DELETE FROM cards WHERE id = 3 RETURNING account, spare") == [(9001, 12000)]
    assert contents(conninfo) == whole
    assert not list(work_dir.glob("*"))
    assert "--into" in shard.refusal(*words)


def test_a_moment_stays_readable_on_every_node_across_a_failover(new_shard):
    shard = new_shard("shard").up(settings=["history_window=1h"])
    start = eventually("the window opens", lambda: shard.status()["history"])
    shard.sql(SCHEMA)
    whole = contents(shard.conninfo())
    shard.run("restore-point", "before")
    [(time, position)] = shard.sql("SELECT clock_timestamp()::text, pg_current_wal_lsn()::text")
    old = shard.primary()
    shard.sql("DROP TABLE receipts; TRUNCATE accounts CASCADE")
    shard.kill(old)
    shard.primary(other_than=old)
    shard.run("cluster", "up")

    [(end,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    for node in ("n1", "n2", "n3"):
        shard.sql("SELECT tideline_await_lsn(%s)", [end], node=node)
        assert shard.sql("SELECT count(*) FROM accounts", node=node) == [(0,)]
        for moment in (time, position, "before"):
            assert contents(shard.conninfo(node), moment) == whole
    assert shard.status()["history"] == start
    assert f"readable from {start['from_time']}" in shard.run("status", check=False).stdout
    found = unsure_salvage(shard, "accounts", "--to-name", "before", "--where", "id = 700")
    assert "refer to other rows that accounts has lost" in found["doubts"][0]
    assert [table["rows"] for table in found["tables"]] == [1, 2, 1]


def test_a_partitions_rows_bring_the_cascades_of_its_table(new_shard):
    shard = new_shard("shard").up(standbys=0, settings=["history_window=1h"])
    eventually("the window opens", lambda: shard.status()["history"])
    shard.sql("""CREATE TABLE entries (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF entries FOR VALUES FROM (0) TO (10);
        CREATE TABLE notes (id int PRIMARY KEY REFERENCES entries ON DELETE CASCADE);
        CREATE TABLE tags (id int REFERENCES entries ON DELETE CASCADE);
        INSERT INTO entries VALUES (1); INSERT INTO notes VALUES (1); INSERT INTO tags VALUES (1)""")
    [(position,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    shard.sql("DELETE FROM early")

    found = unsure_salvage(shard, "early", "--to-lsn", position)
    assert [table["table"] for table in found["tables"]] == ["early", "notes"]
    assert found["not_searched"] == ["tags"]


def test_a_truncation_loses_unlinked_rows_too_and_those_whose_key_is_taken(new_shard):
    shard = new_shard("shard").up(standbys=0, settings=["history_window=1h"])
    eventually("the window opens", lambda: shard.status()["history"])
    shard.sql("""CREATE TABLE accounts (id serial PRIMARY KEY, t text);
        CREATE TABLE cards (id int PRIMARY KEY, account int REFERENCES accounts) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF cards FOR VALUES FROM (0) TO (10);
        CREATE TABLE holds (id int PRIMARY KEY, card int REFERENCES cards);
        CREATE TABLE notes (id int PRIMARY KEY, hold int REFERENCES holds);
        INSERT INTO accounts (t) VALUES ('a'), ('b');
        INSERT INTO cards VALUES (1, 1), (2, 2), (3, NULL); INSERT INTO notes VALUES (1, NULL)""")
    [(position,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    shard.sql("TRUNCATE accounts RESTART IDENTITY CASCADE; INSERT INTO accounts (t) VALUES ('new')")

    found = shard.json("salvage", "accounts", "--to-lsn", position)["tables"]
    assert [(table["table"], table["rows"]) for table in found] == [
        ("accounts", 2),
        ("cards", 3),
        ("notes", 1),
    ]
    assert [table["keys_in_use"] for table in found] == [1, 0, 0]
    shard.sql("UPDATE accounts SET id = 3;" + "".join(table["put_back"] for table in found))
    assert shard.sql("SELECT t FROM accounts ORDER BY id") == [("a",), ("b",), ("new",)]


@pytest.mark.parametrize("window", ["1h", "0s"])
def test_a_deleted_row_is_found_though_its_key_was_inserted_again(new_shard, tmp_path, window):
    shard = new_shard("shard").up(standbys=0, settings=[f"history_window={window}"])
    eventually("the window opens", lambda: window == "0s" or shard.status()["history"])
    shard.sql("""CREATE TABLE accounts (id int PRIMARY KEY, t text) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF accounts FOR VALUES FROM (0) TO (10);
        CREATE TABLE cards (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE);
        CREATE TABLE notes (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE SET NULL);
        INSERT INTO accounts VALUES (1, 'taken'), (2, 'typed in again'), (3, 'updated'), (4, 'left alone');
        INSERT INTO cards SELECT id, id FROM accounts; INSERT INTO notes VALUES (2, 2)""")
    shard.run("backup", "create")
    shard.run("restore-point", "before")
    shard.sql("DELETE FROM accounts WHERE id <= 2; DELETE FROM cards")
    shard.sql("""INSERT INTO accounts VALUES (1, 'new'), (2, 'typed in again');
        UPDATE accounts SET t = 'other' WHERE id = 3""")

    words = ["salvage", "accounts", "--to-name", "before", "--work-dir", tmp_path, "--port", free_ports()]
    done = shard.run(*words, "--json", check=False)
    assert done.returncode == (1 if window == "0s" else 0), done.stderr
    found = json.loads(done.stdout)["tables"]
    expected = {"accounts": [1], "back_accounts": [2], "cards": [1, 2], "unlinked_notes": [2]}
    if window == "0s":
        expected |= {"doubtful_accounts": [3], "doubtful_cards": [3]}
    assert {
        name.removeprefix("salvaged."): [key for (key,) in shard.sql(f"SELECT id FROM {name} ORDER BY id")]
        for name in (table["stored_in"] for table in found)
    } == expected
    assert found[0]["keys_in_use"] == 1
    shard.sql("UPDATE accounts SET id = 5 WHERE id = 1;" + "".join(table["put_back"] for table in found))
    assert shard.sql("SELECT t FROM accounts a JOIN cards ON account = a.id ORDER BY 1") == [
        ("taken",),
        ("typed in again",),
    ]
    assert shard.sql("TABLE notes") == [(2, 2)]
