"""What a backup holds of rows and tables that are gone."""

import shutil
import time

import pytest
from harness import eventually
from psycopg import connect


def test_a_deleted_row_leaves_full_backups_beside_a_trickle_of_writes(new_shard):
    shard = new_shard().up(standbys=0, settings=["repo_compression=0"])
    shard.sql("CREATE TABLE card (k int PRIMARY KEY, number text)")
    shard.sql("CREATE TABLE tick (n int); INSERT INTO tick VALUES (0)")
    for statement in (
        "INSERT INTO card VALUES (1, 'CARD-4111')",
        "UPDATE card SET number = 'x'",
        "DELETE FROM card",
    ):
        shard.sql(statement)
    for _ in range(40):
        time.sleep(1)
        shard.sql("UPDATE tick SET n = n + 1")  # Too seldom to fill a page, too often for a pause.
        pieces = list((shard.dir / "repo/backups" / shard.json("backup", "create")["id"] / "pages").iterdir())
        assert pieces
        if not any(b"CARD-4111" in piece.read_bytes() for piece in pieces):
            return
    pytest.fail("the row is still backed up")


def test_a_dropped_table_stays_dead_after_a_rollback_to_an_incremental(new_shard, lone_node):
    shard, heirs = lone_node, [f"heir_{number}" for number in range(8)]

    def create(table, first, last):
        shard.sql(f"CREATE TABLE {table} (k int PRIMARY KEY, note text)")
        rows = f"SELECT k, rpad('{table}', 200, '.') FROM generate_series({first}, {last}) k"
        shard.sql(f"INSERT INTO {table} {rows}")

    def contents(of):
        time.sleep(1)  # Clean-up runs unasked, and must change no answer.
        return [of.sql(f"SELECT * FROM {table} ORDER BY k") for table in heirs]

    shard.sql("CREATE TABLE job (k int)")
    create("staging", 1, 20000)
    with connect(shard.conninfo()) as writer:
        writer.execute("INSERT INTO job VALUES (1)")  # So a restored shard repeats all clean-up from here.
        with connect(shard.conninfo(), autocommit=True) as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM job")
            shard.sql("DELETE FROM staging WHERE k > 3")
            full = shard.json("backup", "create")["id"]
        time.sleep(1)
        for table in heirs:
            create(table, 101, 105)
        shard.sql("DROP TABLE staging")
        expected = contents(shard)
        incremental = shard.json("backup", "create", "--incremental")
    assert incremental["parent"] == full
    shard.run("backup", "verify", "--work-dir", shard.dir)

    shard.run("cluster", "stop", "n1")
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-lsn", incremental["end_lsn"], "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")
    shard.run("cluster", "start", "n1")
    shard.run("status", "--wait", "1min")
    assert contents(shard) == expected
    shard.run("restore-point", "after")
    copy = new_shard("copy").up("--from-repo", shard.dir / "repo", "--backup", full, standbys=0)
    assert contents(copy) == expected


def test_no_incremental_is_carried_on_past_a_rollback_that_blanked_its_pages(lone_node):
    shard = lone_node
    shard.sql("CREATE TABLE staging (k int PRIMARY KEY, note text, step int)")
    shard.sql("INSERT INTO staging SELECT k, repeat('.', 1000), 0 FROM generate_series(1, 40000) k")
    whole = shard.json("backup", "create")["bytes_read"]
    shard.sql("UPDATE staging SET step = 1")
    an_hour_ago = time.strftime("%H:%M", time.gmtime(time.time() - 3600))
    shard.run("settings", "set", f"backup_at={an_hour_ago}", "backup_max_rate=1MiB", "backup_keep=0")
    eventually("it has begun", lambda: list(shard.dir.glob("repo/backups/*-scheduled/plan")))
    shard.sql("DROP TABLE staging")
    eventually("a backup leaves it out", lambda: shard.json("backup", "create")["bytes_read"] < whole / 4)
    shard.run("settings", "set", "backup_max_rate=0")

    shard.run("cluster", "stop", "n1")
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")
    shard.run("cluster", "start", "n1")

    def scheduled():
        return [each["state"] for each in shard.json("backup", "list") if "scheduled" in each["id"]]

    eventually("the turn is taken", lambda: "complete" in scheduled())
    shard.run("backup", "verify", "--work-dir", shard.dir)


def test_a_deleted_key_leaves_new_backups(new_shard):
    shard = new_shard().up(standbys=0, settings=["repo_compression=0"])

    def is_backed_up():
        folder = shard.dir / "repo/backups" / shard.json("backup", "create")["id"]
        return any(b"-CARD-z" in piece.read_bytes() for piece in folder.glob("pages/*"))

    shard.sql("CREATE TABLE cards (number text PRIMARY KEY, note text)")
    # Each deleted key differs from the one before it only at its end, so no boundary can be shorter.
    shard.sql(
        "INSERT INTO cards SELECT md5(n::text) || '-CARD-' || kind, repeat(md5(kind), 10) "
        "FROM generate_series(1, 500) n, (VALUES ('a'), ('z')) kinds (kind)"
    )
    assert is_backed_up()
    shard.sql("DELETE FROM cards WHERE number LIKE '%z'")
    eventually("it is gone", lambda: not is_backed_up())


def test_a_deleted_key_leaves_the_backups_of_a_tall_tree(new_shard):
    shard = new_shard().up(standbys=0, settings=["repo_compression=0"])

    def is_backed_up():
        folder = shard.dir / "repo/backups" / shard.json("backup", "create")["id"]
        shard.run("backup", "expire", "--keep", 1, "--grace", "0s")  # Or a long wait would fill the disk.
        return any(b"-CARD-z" in piece.read_bytes() for piece in folder.glob("pages/*"))

    shard.sql("CREATE TABLE cards (number text PRIMARY KEY)")
    shard.sql(
        "INSERT INTO cards SELECT repeat('k', 1500) || md5(n::text) || '-CARD-' || kind "
        "FROM generate_series(1, 5000) n, (VALUES ('a'), ('z')) kinds (kind)"
    )
    shard.sql("DELETE FROM cards WHERE number LIKE '%z'")
    eventually("it is gone", lambda: not is_backed_up())
