"""Open bugs of pages and their repair."""

import contextlib
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
from control_file import forget_version_digests
from harness import STEADY, connect, eventually, position
from known_issues import known_issue, shows_the_bug
from stale_blocks import lose_a_block, read_order, sealed, start_again

MIB = 1 << 20
PAGE = 8192
BALANCE = "SELECT balance FROM account"


def shard_with_an_account(new_shard, *settings, standbys=2):
    shard = new_shard().up(standbys=standbys, settings=settings)
    shard.sql("CREATE TABLE account (balance int, note text)")
    shard.sql("INSERT INTO account VALUES (100, 'the only row')")
    return shard


def write_pages(shard, node):
    """Gives the node's page file, and the place of the row in it."""
    shard.await_replay()
    shard.run("backup", "create", "--from", node, "--checkpoint-spread", "1ms")
    file = shard.dir / node / "pages/000000.pages"
    return file, file.read_bytes().index(b"the only row") // PAGE * PAGE


def overwrite(file, place, data):
    with file.open("r+b") as opened:
        os.pwrite(opened.fileno(), data, place)


@known_issue("a single node builds on a page that was lost with its version before the upgrade")
def test_a_page_that_was_lost_with_its_version_before_the_upgrade_is_not_built_on(new_shard):
    shard = shard_with_an_account(new_shard, "page_check_interval=0s", standbys=0)
    file, place = write_pages(shard, "n1")
    old = file.read_bytes()[place : place + PAGE]
    shard.sql("UPDATE account SET balance = balance + 50")
    write_pages(shard, "n1")
    shard.run("cluster", "stop", "n1")
    overwrite(file, place, old)
    for versions in (shard.dir / "n1").glob("position*"):
        versions.unlink()
    forget_version_digests(shard.dir / "n1")
    shard.run("cluster", "start", "n1")
    shard.primary()
    with shows_the_bug(), contextlib.suppress(psycopg.Error):
        assert shard.sql("UPDATE account SET balance = balance + 1 RETURNING balance") == [(151,)]


@known_issue("on a single node, a stale block passes for a torn write behind an undone edit by 0.5.0")
def test_a_stale_block_behind_an_undone_edit_of_the_last_release_is_refused(sample):
    undone = "BEGIN; UPDATE orders SET n = 1 WHERE id = 7; ROLLBACK"
    old = sample("0.5.0", lambda shard: lose_a_block(shard, undone), settings=["redo_time=2s"])
    shard, key = old.install(), old.noted
    conninfo = shard.conninfo("n1")
    start_again(shard)
    with shows_the_bug(), contextlib.suppress(psycopg.Error):
        assert read_order(conninfo, key) == [(sealed(5000),)]


@known_issue("a standby that another program has filled cannot take an unsaved tail, so no election ends")
def test_a_primary_returns_beside_a_full_standby_and_much_unsaved_log(mount, folder, new_shard):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", "size=256m", "tmpfs")
    shard = new_shard().up(standbys=1, settings=[f"n2.data_dir={disk}/data", "failover_timeout=1min"])
    shard.sql("CREATE TABLE notes (note text)")
    shard.await_replay()
    rows = "INSERT INTO notes SELECT repeat(md5(n::text), 200) FROM generate_series(1, 6000) n"
    goal = position(shard.node("n1")["flushed_lsn"]) + 30 * MIB
    with connect(shard.conninfo(), autocommit=True) as session, ThreadPoolExecutor() as pool:
        shard.kill("n2")
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 10 * MIB))
        pool.submit(session.execute, rows)
        try:
            eventually("it is logged", lambda: position(shard.node("n1")["flushed_lsn"]) > goal)
        finally:
            shard.kill("n1")
    for node in ("n2", "n1"):
        shard.run("cluster", "start", node, "--set", "failover_timeout=1s", check=False)
    with shows_the_bug():
        eventually("it leads", lambda: shard.node("n1")["state"] == "primary", patience_s=10)


@known_issue("a query that begins while a standby's replay stands still is overtaken when that goes on")
def test_a_query_on_a_full_standby_outlasts_its_catching_up(mount, folder, new_shard):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", "size=512m", "tmpfs")
    shard = shard_with_an_account(new_shard, f"n3.data_dir={disk}/data", STEADY)
    shard.sql("CREATE TABLE hot (id int, note text); INSERT INTO hot SELECT generate_series(1, 5000)")
    shard.await_replay()
    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 10 * MIB))
    for _ in range(20):
        shard.sql("UPDATE account SET balance = balance + 1")
        shard.sql("UPDATE hot SET note = repeat(md5(random()::text), 30)")
    answers = []
    with (
        connect(shard.conninfo("n3"), autocommit=True) as session,
        contextlib.suppress(psycopg.errors.SerializationFailure),
    ):
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        answers += session.execute(BALANCE).fetchall()
        (disk / "other").unlink()
        shard.await_replay()
        answers += session.execute(BALANCE).fetchall()
    assert len(set(answers)) <= 1
    with shows_the_bug():
        assert len(answers) == 2, "it failed with 40001"
