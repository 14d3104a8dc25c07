"""Open bugs of pages and their repair."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import connect, eventually, position
from known_issues import known_issue, shows_the_bug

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


@known_issue("a page whose write is lost together with all its notes is built on")
def test_a_page_that_is_lost_with_all_its_notes_is_not_built_on(new_shard):
    shard = shard_with_an_account(new_shard, "page_check_interval=0s", standbys=0)
    file, place = write_pages(shard, "n1")
    old = file.read_bytes()[place : place + PAGE]
    shard.sql("UPDATE account SET balance = balance + 50")
    write_pages(shard, "n1")
    shard.run("cluster", "stop", "n1")
    overwrite(file, place, old)
    for notes in (shard.dir / "n1").glob("position*"):
        notes.unlink()
    shard.run("cluster", "start", "n1")
    shard.primary()
    with shows_the_bug(), contextlib.suppress(psycopg.Error):
        assert shard.sql("UPDATE account SET balance = balance + 1 RETURNING balance") == [(151,)]


@known_issue("under `pause`, a primary does not mend a damaged page")
def test_a_paused_shards_primary_mends_a_damaged_page(new_shard):
    shard = shard_with_an_account(new_shard, "page_check_interval=500ms")
    file, place = write_pages(shard, "n1")
    shard.run("pause")
    overwrite(file, place + 4000, b"!")
    eventually("it finds the damage", lambda: "pages.differ" in (shard.dir / "n1.log").read_text())
    with shows_the_bug():
        eventually("the nodes agree", lambda: shard.run("compare", check=False).returncode == 0, patience_s=5)


@known_issue("pages that far outgrow their log can fill a smaller standby for good while it pauses")
def test_writes_resume_after_pages_outgrew_a_paused_standbys_disk(mount, folder, new_shard):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", "size=128m", "tmpfs")
    shard = new_shard().up(standbys=1, settings=[f"n2.data_dir={disk}/data"])
    shard.sql("CREATE TABLE blobs (blob bytea)")
    file, log = shard.dir / "n1/pages/000000.pages", shard.dir / "n1.log"
    zeros = "INSERT INTO blobs SELECT decode(repeat('00', 9000), 'hex') FROM generate_series(1, 15000)"

    def takes(statement):
        try:
            shard.sql(statement)
        except psycopg.errors.DiskFull:
            return False
        return True

    with connect(shard.conninfo(), autocommit=True) as session, ThreadPoolExecutor() as pool:
        shard.signal("n2", signal.SIGSTOP)
        try:
            inserted = pool.submit(session.execute, f"BEGIN; {zeros}; ROLLBACK")
            eventually(
                "the pages outgrow that disk, or writes are refused",
                lambda: (
                    inserted.done() or file.stat().st_size > 200 << 20 or "space.short" in log.read_text()
                ),
            )
        finally:
            shard.signal("n2", signal.SIGCONT)
        inserted.exception()
    goal = position(shard.node("n1")["flushed_lsn"])
    with shows_the_bug():
        eventually(
            "it has replayed",
            lambda: position(shard.node("n2")["replayed_lsn"] or "0/0") >= goal,
            patience_s=10,
        )
        eventually("writes resume", lambda: takes("INSERT INTO blobs VALUES ('a')"), patience_s=10)
