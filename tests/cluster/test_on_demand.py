"""A restore that serves while it fetches its pages, and a copy that fetches only what is read."""

import shutil

import psycopg
import pytest
from harness import STEADY, Payments, eventually
from small_values import on_small_disk

FILL = """CREATE TABLE accounts (id bigserial PRIMARY KEY, note text);
INSERT INTO accounts (note) SELECT repeat(md5(n::text), CASE n % 20 WHEN 0 THEN 300 ELSE 20 END)
FROM generate_series(1, 20000) AS n"""
ALL = "SELECT count(*), md5(string_agg(md5(note), '' ORDER BY id)) FROM accounts"


@pytest.fixture
def original(lone_node):
    """Gives the repository of a shard that has stopped, and its answer to ALL at the point `before`."""
    lone_node.sql(FILL)
    lone_node.sql(Payments.TABLE)
    lone_node.run("backup", "create")
    lone_node.sql("UPDATE accounts SET note = upper(note) WHERE id BETWEEN 100 AND 200")
    rows = lone_node.sql(ALL)
    lone_node.run("restore-point", "before")
    lone_node.sql("DELETE FROM accounts WHERE id < 1000")
    lone_node.down()
    return lone_node.dir / "repo", rows


def absent_bytes(shard):
    return [node["absent_bytes"] for node in shard.status()["nodes"]]


def test_a_shard_takes_writes_and_fails_over_before_it_is_whole(original, new_shard, monkeypatch):
    repo, rows = original
    monkeypatch.setenv("TIDELINE_FAULTS", "fill.batch=fail")
    shard = new_shard("new").up("--from-repo", repo, "--to-name", "before", "--on-demand", settings=[STEADY])
    monkeypatch.delenv("TIDELINE_FAULTS")
    with Payments(shard.conninfo()) as load:
        shard.await_sync_set("n2", "n3")
        shard.kill("n1")
        shard.primary(other_than="n1")
        load.await_more()
        shard.run("cluster", "start", "n1")
        eventually("only n1 is whole", lambda: (left := absent_bytes(shard))[0] == 0 and all(left[1:]))
        assert list(repo.glob("pins/*"))
        eventually("status shows what is left", lambda: "to fetch" in shard.run("status").stdout)
    shard.down()
    shard.run("cluster", "up")
    eventually("the pin is released", lambda: not list(repo.glob("pins/*")))
    repo.rename(repo.with_name("gone"))
    assert shard.sql(ALL) == rows
    load.check(shard.conninfo())
    shard.run("compare")


def restored_with_a_held_fill(repo, new_shard, monkeypatch, *settings):
    monkeypatch.setenv("TIDELINE_FAULTS", "fill.batch=fail")
    words = ("--from-repo", repo, "--to-name", "before", "--on-demand")
    shard = new_shard("new").up(*words, standbys=0, settings=settings)
    monkeypatch.delenv("TIDELINE_FAULTS")
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    return shard


def logged(shard, event):
    return (shard.dir / "n1.log").read_text().count(event)


def test_the_schedule_runs_before_a_shard_is_whole_and_outlasts_its_origin(original, new_shard, monkeypatch):
    repo, rows = original
    shard = restored_with_a_held_fill(repo, new_shard, monkeypatch)
    away = repo.rename(repo.with_name("away"))
    shard.run("settings", "set", "backup_at=00:00")
    eventually("it was tried more often than a backup may fail", lambda: logged(shard, "backup.started") > 3)
    away.rename(repo)
    eventually("a backup", lambda: "complete" in [each["state"] for each in shard.json("backup", "list")])
    shard.down()
    repo.rename(away)
    third = new_shard("third").up("--from-repo", shard.dir / "repo", standbys=0)
    assert third.sql(ALL) == rows
    assert third.sql("SELECT id FROM payments") == [(1,)]


def test_a_backup_fetches_no_pages_that_do_not_fit(original, new_shard, monkeypatch, mount, folder):
    small = on_small_disk(mount, folder, "n1", 96)
    shard = restored_with_a_held_fill(original[0], new_shard, monkeypatch, small)
    (folder / "disk/other").write_bytes(bytes(shutil.disk_usage(folder / "disk").free - (12 << 20)))
    shard.run("settings", "set", "backup_at=00:00")
    eventually("the backup waits", lambda: logged(shard, "to fetch the other pages"))
    assert eventually("n1 answers", lambda: absent_bytes(shard)[0]) > 10**7


def test_a_read_only_copy_fetches_what_is_read_and_outlasts_its_repository(original, new_shard):
    repo, rows = original
    copy = new_shard("copy").up("--from-repo", repo, "--to-name", "before", "--read-only", standbys=0)
    one_row = "SELECT length(note) FROM accounts WHERE id = 7"
    assert copy.sql(one_row) == [(640,)]
    assert eventually("n1 answers", lambda: absent_bytes(copy)[0]) > 10**7
    assert not list(repo.glob("pins/*"))
    eventually(
        "a copy needs no standby or backup",
        lambda: (
            not any(
                "tideline node add" in each or "backup create" in each for each in copy.status()["problems"]
            )
        ),
    )
    for write in (
        "DELETE FROM accounts",
        "CREATE TABLE other ()",
        "SELECT nextval('accounts_id_seq')",
        "BEGIN READ WRITE; TRUNCATE accounts",
        "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')",
    ):
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            copy.sql(write)

    away = repo.rename(repo.with_name("away"))
    with pytest.raises(psycopg.errors.IoError, match="has not been restored yet"):
        copy.sql(ALL)
    assert copy.sql(one_row) == [(640,)]
    eventually("status says so", lambda: "cannot fetch" in " ".join(copy.status()["problems"]))
    away.rename(repo)
    assert copy.sql(ALL) == rows
