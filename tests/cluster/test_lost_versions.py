"""A node that has lost a page's write together with every copy of its version builds nothing on that page."""

import os

import pytest
from harness import eventually

PAGE = 8192
PAYMENT = "UPDATE account SET balance = balance + 1 RETURNING balance"


def write_pages(shard):
    shard.run("backup", "create", "--from", "n1", "--checkpoint-spread", "1ms")


def start_and_await_refusal(shard):
    shard.run("cluster", "start", "n1", check=False)
    eventually("it says why", lambda: "lost page versions" in (shard.dir / "n1.log").read_text())
    shard.await_state("n1", "unusable")


def lose_a_payment(new_shard, standbys, versions):
    shard = new_shard().up(standbys=standbys, settings=["page_check_interval=0s"])
    shard.sql("CREATE TABLE account (balance int, note text)")
    shard.sql("INSERT INTO account VALUES (100, 'the only row')")
    write_pages(shard)
    folder = shard.dir / "n1"
    older = {file: file.read_bytes() for file in [folder / "pages/000000.pages", *folder.glob("position*")]}
    shard.sql("UPDATE account SET balance = balance + 50")
    write_pages(shard)
    shard.await_replay()
    shard.run("cluster", "stop", "n1")
    for file, contents in older.items():
        if versions == "deleted" and file.name.startswith("position"):
            file.unlink()
        else:
            with file.open("r+b") as opened:
                opened.write(contents)
                if file.name.startswith("position-changes"):
                    opened.truncate()
    start_and_await_refusal(shard)
    return shard


@pytest.mark.parametrize("versions", ["older", "deleted"])
def test_a_page_that_is_lost_with_all_its_versions_is_not_built_on(new_shard, versions):
    lose_a_payment(new_shard, 0, versions)


def test_a_resync_repairs_a_node_that_has_lost_its_versions(new_shard):
    shard = lose_a_payment(new_shard, 2, "deleted")
    shard.primary()
    shard.run("resync", "n1")
    shard.run("switchover", "--to", "n1")
    assert shard.sql(PAYMENT) == [(151,)]
    shard.run("compare")


def overwrite(file, place, data):
    with file.open("r+b") as opened:
        os.pwrite(opened.fileno(), data, place)


def test_later_versions_of_an_interrupted_checkpoint_do_not_make_up_for_a_lost_one(new_shard):
    shard = new_shard().up(standbys=0, settings=["page_check_interval=0s", "redo_time=1h"])
    shard.sql("CREATE TABLE account (balance int, note text)")
    shard.sql("INSERT INTO account VALUES (100, 'the only row')")
    shard.sql("CREATE TABLE other (note text)")
    write_pages(shard)
    folder = shard.dir / "n1"
    file = folder / "pages/000000.pages"
    place = file.read_bytes().index(b"the only row") // PAGE * PAGE
    old = file.read_bytes()[place : place + PAGE]
    shard.sql("UPDATE account SET balance = balance + 50")
    write_pages(shard)
    shard.snapshot("n1", "earlier")
    shard.sql("INSERT INTO other SELECT repeat('x', 1000) FROM generate_series(1, 50)")
    write_pages(shard)
    shard.kill("n1")
    shard.run("cluster", "stop", "n1", check=False)

    # The last checkpoint has stored its versions, but the control file knows nothing of it.
    for name in ("control", "control.twin", "lock"):
        overwrite(folder / name, 0, (shard.dir / "earlier" / name).read_bytes())
    overwrite(file, place, old)
    pages = file.read_bytes()
    for name in ("positions.1", "position-twins.1"):
        overwrite(folder / name, 0, b"".join(pages[at : at + 8] for at in range(0, len(pages), PAGE)))
    for journal in folder.glob("position-changes.*"):
        journal.unlink()
    start_and_await_refusal(shard)
