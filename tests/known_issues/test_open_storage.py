"""Open bugs of pages and their repair."""

import contextlib
import os

import psycopg
from control_file import forget_note_floors
from harness import eventually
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


@known_issue("a page that was lost with its note before the upgrade is built on")
def test_a_page_that_was_lost_with_its_note_before_the_upgrade_is_not_built_on(new_shard):
    shard = shard_with_an_account(new_shard, "page_check_interval=0s", standbys=0)
    file, place = write_pages(shard, "n1")
    old = file.read_bytes()[place : place + PAGE]
    shard.sql("UPDATE account SET balance = balance + 50")
    write_pages(shard, "n1")
    shard.run("cluster", "stop", "n1")
    overwrite(file, place, old)
    for notes in (shard.dir / "n1").glob("position*"):
        notes.unlink()
    forget_note_floors(shard.dir / "n1")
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
