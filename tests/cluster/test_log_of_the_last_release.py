"""`rollback`, `restore`, `log` and `salvage` reach back into what 0.5.0 wrote, which notes less."""

import json
import shutil

import pytest
from consumers import replication
from harness import STEADY, connect, eventually, free_ports
from test_forgotten_slots import SLOTS
from test_slots import FILL, PUBLISHED, create_slot, of_slot

DRAW = "SELECT nextval('ids') FROM generate_series(1, 1500)"


def roll_back(shard):
    shard.run("cluster", "stop", "n1")
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    said = shard.run("rollback", "n1", "--yes").stdout
    shard.run("cluster", "start", "n1")
    shard.primary()
    return said


def test_log_names_a_table_that_was_rewritten(sample):
    def recipe(old):
        old.sql("""CREATE TABLE payments (id int PRIMARY KEY);
            CREATE TABLE fees (id int); CREATE TABLE tips (id int)""")
        for table in ("payments", "fees"):
            old.sql(f"INSERT INTO {table} VALUES (1)")
        old.sql("VACUUM FULL payments")
        old.sql("ALTER TABLE payments ALTER id TYPE text")
        old.sql("ALTER TABLE fees ALTER id TYPE text; ALTER TABLE tips ALTER id TYPE text")

    old = sample("0.5.0", recipe, settings=[STEADY]).start()
    old.sql("VACUUM FULL payments")
    old.await_archive()
    writes = [write for commit in old.json("log") for write in commit["writes"]]
    assert [write["table"] for write in writes if write["table"] != "(the catalog)"] == [
        "payments",
        "(a table that was dropped or rewritten)",
    ]


@pytest.mark.parametrize(
    "steps",
    [
        ["ALTER SEQUENCE ids RESTART WITH 2", DRAW],
        [
            "CREATE SEQUENCE copy",
            DRAW.replace("ids", "copy"),
            "DROP SEQUENCE ids",
            "ALTER SEQUENCE copy RENAME TO ids",
        ],
    ],
    ids=["altered", "swapped"],
)
def test_a_rollback_passes_the_numbers_of_an_open_migration(sample, steps):
    def recipe(old):
        old.sql("CREATE SEQUENCE ids; CREATE SEQUENCE other; CREATE TABLE filler (id int)")
        with connect(old.conninfo()) as migration:
            answers = [migration.execute(step) for step in steps]
            given = [number for (number,) in answers[1]]
            old.sql("SELECT setval('other', 5000), setval('other', 7)")
            for _ in range(3):
                old.sql("INSERT INTO filler VALUES (1)")
                old.await_archive()
            old.run("restore-point", "good")
        return given

    stored = sample("0.5.0", recipe, settings=[STEADY])
    old = stored.start()
    old.await_archive()
    assert "setval" not in roll_back(old)
    assert set(stored.noted).isdisjoint(number for (number,) in old.sql(DRAW))
    assert old.sql("SELECT nextval('other')") == [(8,)]


@pytest.mark.parametrize("is_first", [True, False])
@pytest.mark.parametrize("way", ["restore", "rollback"])
def test_a_younger_slot_is_kept_as_lost(sample, new_shard, way, is_first):
    def recipe(old):
        old.sql(f"{PUBLISHED}; CREATE TABLE names (name text PRIMARY KEY)")
        brief = """SELECT pg_drop_replication_slot(slot_name)
            FROM pg_create_logical_replication_slot('brief', 'pgoutput')"""
        if not is_first:
            old.sql(brief)
        old.run("restore-point", "good")
        create_slot(old)
        old.sql(brief)
        old.sql("INSERT INTO names VALUES ('row')")
        old.await_archive()

    stored = sample("0.5.0", recipe, settings=[STEADY])
    if way == "restore":
        shard = new_shard("restored").up("--from-repo", stored.repo(), "--to-name", "good", standbys=0)
    else:
        shard = stored.install()
        roll_back(shard)
    assert shard.sql(SLOTS) == [("s", "history_changed")]


def test_so_it_is_by_a_restore_if_all_slots_were_lost_already(sample, new_shard):
    def recipe(old):
        old.sql(PUBLISHED)
        old.run("restore-point", "good")
        create_slot(old)
        eventually("it is lost", lambda: old.sql(FILL) or of_slot(old, "wal_status") == "lost")
        old.await_archive()
        earlier = set(old.dir.glob("repo/pulses/*"))
        assert earlier
        old.run("cluster", "stop", "n1")
        old.run("cluster", "start", "n1")
        eventually(
            "no pulse from before the restart is left", lambda: not any(each.exists() for each in earlier)
        )

    stored = sample("0.5.0", recipe, settings=[STEADY, "slot_log_limit=1MiB"])
    restored = new_shard("restored").up("--from-repo", stored.repo(), "--to-name", "good", standbys=0)
    assert restored.sql(SLOTS) == [("s", "history_changed")]


def test_a_temporary_slot_of_this_release_does_not_pass_for_such_a_one(steady_shard):
    shard = steady_shard
    shard.sql(PUBLISHED)
    shard.run("restore-point", "good")
    with replication(shard.conninfo()) as cursor:
        cursor.execute("CREATE_REPLICATION_SLOT brief TEMPORARY LOGICAL pgoutput")
        shard.await_archive()
        shard.kill("n1", "n2", "n3")
    for name in ("n1", "n2", "n3"):
        shard.run("cluster", "stop", name)
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes", "--accept-data-loss")
    shard.run("cluster", "up")
    assert shard.sql(SLOTS) == []


def test_salvage_doubts_a_key_that_came_and_went(sample, folder):
    def doubts(point):
        words = ("--into", point, "--work-dir", folder, "--port", free_ports(), "--json")
        done = old.run("salvage", "t", "--to-name", point, *words, check=False)
        assert done.stdout, done.stderr
        found = json.loads(done.stdout)["doubts"]
        assert done.returncode == bool(found)
        return [doubt.split()[0] for doubt in found]

    def recipe(old):
        old.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        old.sql("CREATE TABLE cards AS TABLE t; CREATE TABLE other (id int)")
        old.run("backup", "create")
        old.run("restore-point", "good")
        old.sql("ALTER TABLE cards ADD CONSTRAINT brief FOREIGN KEY (id) REFERENCES t ON DELETE CASCADE")
        old.sql("DELETE FROM t WHERE id = 1")
        old.sql("ALTER TABLE cards DROP CONSTRAINT brief")

    old = sample("0.5.0", recipe, settings=[STEADY]).start()
    old.run("restore-point", "upgraded")
    for table in ("cards", "other") * 2:
        old.sql(f"ALTER TABLE {table} ALTER id SET DEFAULT 0")
    old.sql("DELETE FROM t")
    assert doubts("good") == ["cards", "t"]
    assert doubts("upgraded") == []


def test_salvage_doubts_a_key_that_the_mistake_itself_made(sample, folder):
    def doubts(schema, commit):
        words = ("--into", schema, "--work-dir", folder, "--port", free_ports(), "--json")
        done = old.run("salvage", "t", "--before-commit", commit["lsn"], *words, check=False)
        assert done.stdout, done.stderr
        found = json.loads(done.stdout)["doubts"]
        assert done.returncode == bool(found)
        return [doubt.split()[0] for doubt in found]

    def recipe(old):
        old.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
        old.sql("CREATE TABLE cards AS TABLE t")
        old.run("backup", "create")
        old.sql("DELETE FROM t WHERE id = 1")
        old.sql("""ALTER TABLE cards ADD CONSTRAINT brief FOREIGN KEY (id) REFERENCES t
            ON DELETE CASCADE NOT VALID;
            DELETE FROM t WHERE id = 2; ALTER TABLE cards DROP CONSTRAINT brief""")

    old = sample("0.5.0", recipe, settings=[STEADY]).start()
    old.await_archive()
    plain, migration = old.json("log", "--table", "t", "--limit", 2)
    assert doubts("migrated", migration) == ["cards", "t"]
    assert doubts("plain", plain) == ["cards", "t"]  # It has the migration's row of t too.
