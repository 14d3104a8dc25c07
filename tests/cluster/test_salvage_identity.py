"""Salvage finds a table's rows whichever table it was a partition of, and whatever the search path is."""

import json

import pytest
from harness import free_ports

from tests.cluster.test_salvage_doubts import start

TABLES = """CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);
    CREATE TABLE april (id int PRIMARY KEY, payer int); INSERT INTO april VALUES (1, 1), (2, 2), (3, NULL);"""
ROWS = [(1, 1), (2, 2), (3, None)]
ATTACH = "ALTER TABLE transfers ATTACH PARTITION april FOR VALUES FROM (0) TO (10);"
DELETE = "DELETE FROM accounts WHERE id = 1;"


def transfers(link="REFERENCES accounts ON DELETE CASCADE"):
    return f"CREATE TABLE transfers (id int PRIMARY KEY, payer int {link}) PARTITION BY RANGE (id);"


def salvage_after(shard, schema, statements, table="accounts", *words):
    """Runs the statements that salvage gives. Gives its reasons for not being sure."""
    shard.sql("DROP SCHEMA IF EXISTS salvaged CASCADE")
    shard.sql("DROP TABLE IF EXISTS accounts, wallets, transfers, year, april, june CASCADE")
    shard.sql(TABLES + schema)
    if words:
        shard.run("backup", "create")
    [(moment,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    shard.sql(statements)
    if words:
        shard.await_archive()
    done = shard.run("salvage", table, "--to-lsn", moment, *words, "--json", check=False)
    assert done.stdout, done.stderr
    found = json.loads(done.stdout)
    shard.sql("".join(each["put_back"] for each in found["tables"]))
    reasons = " ".join(found["differences"] + found["doubts"])
    assert done.returncode == bool(reasons)
    return reasons


def test_a_cascade_is_followed_into_a_table_that_was_attached_since(new_shard):
    shard = start(new_shard)
    year = f"""CREATE TABLE year (LIKE april INCLUDING ALL) PARTITION BY RANGE (id);
        {ATTACH.replace("transfers", "year")}"""
    for schema, steps in (
        (transfers(), ATTACH + DELETE),
        (transfers("REFERENCES accounts ON DELETE SET NULL"), ATTACH + DELETE),
        (transfers(), ATTACH + "TRUNCATE accounts CASCADE"),
        (transfers(), ATTACH + "ALTER TABLE transfers RENAME payer TO owner;" + DELETE),
        (transfers(), ATTACH + DELETE + "ALTER TABLE transfers DETACH PARTITION april"),
        (transfers() + year, ATTACH.replace("april", "year") + DELETE),
        (
            transfers() + "ALTER TABLE april ADD FOREIGN KEY (payer) REFERENCES accounts ON DELETE CASCADE",
            ATTACH + DELETE,
        ),
        ("", transfers() + ATTACH + DELETE),
    ):
        assert not salvage_after(shard, schema, steps)
        assert shard.sql("TABLE april ORDER BY 1") == ROWS, (schema, steps)


def test_an_attached_table_that_is_not_searched_is_a_doubt(new_shard):
    shard = start(new_shard)
    doubt = salvage_after(shard, transfers(), ATTACH + "DELETE FROM transfers", "transfers")
    assert "april has become a partition of transfers" in doubt
    assert not salvage_after(shard, transfers() + "DELETE FROM april", ATTACH, "transfers")

    wallets = """CREATE TABLE wallets (id int PRIMARY KEY REFERENCES accounts ON DELETE CASCADE);
        INSERT INTO wallets TABLE accounts;"""
    detach = "ALTER TABLE transfers DETACH PARTITION april;"
    unlink = "ALTER TABLE {} DROP CONSTRAINT transfers_payer_fkey;"
    for schema, steps in (
        ("", wallets + transfers("REFERENCES wallets ON DELETE CASCADE") + ATTACH + DELETE),
        (transfers(), ATTACH + DELETE + unlink.format("transfers")),
        (transfers(), ATTACH + DELETE + detach + unlink.format("april")),
    ):
        assert "april may have lost rows" in salvage_after(shard, schema, steps)


@pytest.mark.parametrize("attached_then", [True, False])
def test_a_younger_key_to_a_former_parent_is_a_doubt(new_shard, attached_then):
    shard = start(new_shard)
    schema = f"{transfers('')} CREATE TABLE wallets (id int PRIMARY KEY); INSERT INTO wallets VALUES (1);"
    link = "ALTER TABLE wallets ADD FOREIGN KEY (id) REFERENCES transfers ON DELETE CASCADE;"
    before, after = (schema + ATTACH, "") if attached_then else (schema, ATTACH)
    delete, detach = "DELETE FROM transfers;", "ALTER TABLE transfers DETACH PARTITION april"
    assert "wallets may have lost rows" in salvage_after(
        shard, before, after + link + delete + detach, "april"
    )
    assert not salvage_after(shard, before, after + delete + detach, "april")
    assert not salvage_after(shard, before, after + link + delete, "april")
    assert shard.sql("TABLE wallets") == [(1,)]


@pytest.mark.parametrize("in_window", [True, False])
@pytest.mark.parametrize("column", ["id", "payer"])
def test_a_row_that_moved_to_another_partition_is_a_doubt(new_shard, tmp_path, in_window, column):
    shard = start(new_shard) if in_window else new_shard().up(standbys=0)
    words = [] if in_window else ["--work-dir", tmp_path, "--port", free_ports()]
    key = "PRIMARY KEY" if column == "id" else ""
    schema = f"""CREATE TABLE transfers (id int {key}, payer int) PARTITION BY RANGE ({column});
        DELETE FROM april WHERE id = 3; {ATTACH} CREATE TABLE june PARTITION OF transfers DEFAULT"""
    doubt = salvage_after(shard, schema, f"UPDATE transfers SET {column} = 11 WHERE id = 1", "april", *words)
    assert ("doubtful_april" if in_window else "changed primary keys") in doubt


def test_the_statements_mean_the_same_under_any_search_path(new_shard):
    shard = start(new_shard)
    for schema in ("public", "tenant"):
        shard.sql(f"""CREATE SCHEMA IF NOT EXISTS {schema}; SET search_path = {schema};
            CREATE TYPE code AS ENUM ('none', 'one'); CREATE SEQUENCE numbers;
            CREATE TABLE accounts (id code PRIMARY KEY); INSERT INTO accounts VALUES ('none'), ('one');
            CREATE TABLE cards (id int PRIMARY KEY,
                account code DEFAULT 'none' REFERENCES accounts ON DELETE SET DEFAULT);
            CREATE TABLE notes (id serial PRIMARY KEY, number int DEFAULT nextval('numbers'));
            INSERT INTO cards VALUES (1, 'one'); INSERT INTO notes DEFAULT VALUES""")
    shard.sql("ALTER ROLE tideline SET search_path = tenant, public")
    [(moment,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    shard.sql("""DELETE FROM public.accounts WHERE id = 'one';
        TRUNCATE public.notes RESTART IDENTITY; ALTER SEQUENCE public.numbers RESTART""")

    [accounts, cards] = shard.json("salvage", "public.accounts", "--to-lsn", moment)["tables"]
    shard.sql(accounts["put_back"] + cards["put_back"])
    assert shard.sql("SELECT account::text FROM public.cards") == [("one",)]

    done = shard.run("salvage", "public.notes", "--to-lsn", moment, "--into", "more", "--json", check=False)
    found = json.loads(done.stdout)
    shard.sql(found["tables"][0]["put_back"] + found["doubts"][0].partition("run:")[2])
    for schema in ("public", "tenant"):
        shard.sql(f"INSERT INTO {schema}.notes DEFAULT VALUES")
        assert shard.sql(f"TABLE {schema}.notes ORDER BY 1") == [(1, 1), (2, 2)]


def test_a_bare_name_is_refused_if_the_search_path_gives_it_another_meaning(new_shard):
    shard = start(new_shard)
    shard.sql(f"{TABLES} CREATE SCHEMA tenant; CREATE TABLE tenant.accounts (LIKE accounts INCLUDING ALL)")
    shard.sql("ALTER ROLE tideline SET search_path = tenant, public")
    [(moment,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    assert "tenant.accounts" in shard.refusal("salvage", "accounts", "--to-lsn", moment)
    for table in ("april", "tenant.accounts", "public.accounts"):
        assert not shard.json("salvage", table, "--to-lsn", moment)["tables"]
