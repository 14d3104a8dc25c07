"""A damaged page is found in the background, and fetched from the other nodes."""

import contextlib
import os

import psycopg
import pytest
from control_file import forget_version_digests
from harness import STEADY, Payments, connect, eventually, position, sql
from prometheus import Prometheus

PAGE = 8192
NOTE = "SELECT note FROM notes"


def shard_with_a_note(new_shard, *settings, standbys=2):
    shard = new_shard().up(standbys=standbys, settings=["redo_time=200ms", *settings])
    shard.sql(Payments.TABLE)
    shard.sql("CREATE TABLE notes (note text)")
    shard.sql("INSERT INTO notes VALUES ('first words')")
    return shard


def place_of(shard, node, words):
    """Where the node's page file has them, once a restart would need no log or patch for that."""
    file = shard.dir / node / "pages/000000.pages"
    eventually("the row is there", lambda: words.decode() in str(shard.sql(NOTE, node=node)))
    shard.run("backup", "create", "--from", node, "--checkpoint-spread", "1ms")
    return file, file.read_bytes().index(words) // PAGE * PAGE


def overwrite(file, place, data):
    with file.open("r+b") as opened:
        os.pwrite(opened.fileno(), data, place)


def take_back_version(folder, place, old):
    overwrite(folder / "positions.1", place // PAGE * 8, old[:8])
    for file in folder.glob("position-*"):  # The journal would know better.
        file.unlink()
    forget_version_digests(folder)


def await_mending(shard, node):
    log = shard.dir / f"{node}.log"
    eventually("it fetches the page", lambda: "pages.mending" in log.read_text())
    shard.await_state(node, "standby")
    assert shard.node(node)["last_rejoin"]["bytes_copied"] == PAGE
    assert "-> unusable" not in log.read_text()
    eventually("the nodes agree", lambda: shard.run("compare", check=False).returncode == 0)


def test_a_primarys_bad_page_that_nobody_reads_is_found_and_fetched(new_shard, folder, spawn):
    shard = shard_with_a_note(new_shard, "page_check_interval=500ms")
    monitor = Prometheus(shard, shard.dir / "secrets", folder, spawn)
    monitor.expect_no("PagesDiffer", "On the disk")
    with Payments(shard.conninfo()) as payments:
        file, place = place_of(shard, "n1", b"first words")
        overwrite(file, place + 4000, b"!")
        await_mending(shard, "n1")
        payments.await_more()
    payments.check(shard.conninfo())
    eventually("the alert fires", lambda: monitor.fires("PagesDiffer"))
    eventually("status is content", lambda: not monitor.said("On the disk"))


def await_checkpoint(shard, node):
    goal = position(shard.status()["saved_lsn"])
    eventually(
        "a checkpoint has passed it", lambda: position(shard.node(node).get("redo_lsn", "0/0")) >= goal
    )


def damage_and_await_mending_in_place(shard, file, place):
    overwrite(file, place + 4000, b"!")
    mended = f"wrote page {place // PAGE} anew"
    eventually("the background check mends it", lambda: mended in (shard.dir / "n1.log").read_text())
    eventually("the nodes agree", lambda: shard.run("compare", check=False).returncode == 0)
    assert shard.primary() == "n1"


def test_a_paused_shards_primary_mends_a_damaged_page_from_memory(new_shard):
    shard = shard_with_a_note(new_shard, STEADY, "page_check_interval=500ms")
    file, place = place_of(shard, "n1", b"first words")
    shard.run("pause")
    with Payments(shard.conninfo()) as payments:
        damage_and_await_mending_in_place(shard, file, place)
        payments.await_more()
    payments.check(shard.conninfo())
    assert shard.sql(NOTE) == [("first words",)]


def test_a_paused_shards_primary_mends_a_damaged_page_from_a_standby(new_shard):
    shard = shard_with_a_note(new_shard, STEADY, "page_check_interval=1s", "cache_size=16MiB")
    file, place = place_of(shard, "n1", b"first words")
    shard.run("pause")
    shard.sql("UPDATE notes SET note = 'later words'")  # This stays a pending edit.
    await_checkpoint(shard, "n1")
    shard.sql("CREATE TABLE filler (id int PRIMARY KEY, body text)")
    shard.sql("INSERT INTO filler SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 30000) n")
    for _ in range(3):
        shard.sql("SELECT max(body) FROM filler")
    # From here on no log is written, or a merge of that edit might meet the damage first.
    with connect(shard.conninfo("n1")) as session:
        session.execute("INSERT INTO payments VALUES (1, 1)")
        await_checkpoint(shard, "n1")
        damage_and_await_mending_in_place(shard, file, place)
    assert shard.sql("SELECT id FROM payments") == [(1,)]
    assert shard.sql(NOTE) == [("later words",)]


@pytest.mark.parametrize("needed_by", ["a query", "its promotion"])
def test_a_paused_shards_primary_mends_a_damaged_page_that_it_meets(new_shard, needed_by):
    shard = shard_with_a_note(new_shard, STEADY, "page_check_interval=0s")
    file, place = place_of(shard, "n1", b"first words")
    place = place if needed_by == "a query" else 0
    conninfo = shard.conninfo("n1")
    shard.run("pause")
    shard.kill("n1")
    shard.run("cluster", "stop", "n1", check=False)
    overwrite(file, place + 4000, b"!")
    shard.run("cluster", "start", "n1", check=False)

    def writes():
        with contextlib.suppress(psycopg.Error):
            return sql(conninfo, "UPDATE notes SET note = note RETURNING note")

    eventually("it takes a write", lambda: writes() == [("first words",)])
    assert f"wrote page {place // PAGE} anew" in (shard.dir / "n1.log").read_text()
    eventually("the nodes agree", lambda: shard.run("compare", check=False).returncode == 0)
    assert shard.primary() == "n1"


def test_a_paused_shards_primary_mends_a_damaged_page_that_its_replay_meets(new_shard):
    shard = shard_with_a_note(new_shard, STEADY, "page_check_interval=0s", "redo_time=1h")
    shard.sql("CREATE TABLE filler (id int PRIMARY KEY, body text)")
    shard.sql("INSERT INTO filler SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 20000) n")
    file, place = place_of(shard, "n1", b"first words")
    shard.run("pause")
    shard.sql("UPDATE notes SET note = 'later words'")
    shard.sql("INSERT INTO notes SELECT repeat(md5(n::text), 30) FROM generate_series(1, 7) n")
    shard.sql("UPDATE filler SET body = repeat(md5(body), 30)")  # More edits than a small cache holds back.
    shard.kill("n1")
    shard.run("cluster", "stop", "n1", check=False)
    overwrite(file, place, b"!" * PAGE)
    shard.run("cluster", "start", "n1", "--set", "cache_size=16MiB", check=False)
    eventually("its replay ends", lambda: shard.node("n1")["state"] in ("primary", "unusable"))
    assert shard.node("n1")["state"] == "primary"
    assert f"wrote page {place // PAGE} anew" in (shard.dir / "n1.log").read_text()
    assert shard.sql(NOTE + " WHERE length(note) < 100") == [("later words",)]
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    eventually("the nodes agree", lambda: shard.run("compare", check=False).returncode == 0)


def test_a_bad_page_that_compare_meets_is_fetched(new_shard):
    shard = shard_with_a_note(new_shard)
    file, place = place_of(shard, "n1", b"first words")
    overwrite(file, place + 4000, b"!")
    assert "n1" in shard.refusal("compare")
    log = shard.dir / "n1.log"
    eventually("it says so", lambda: "pages.differ" in log.read_text(), patience_s=30)
    await_mending(shard, "n1")


def test_a_damaged_patch_file_that_compare_meets_is_replaced(new_shard):
    shard = shard_with_a_note(new_shard, "page_check_interval=0s")
    place_of(shard, "n2", b"first words")
    shard.sql("UPDATE notes SET note = 'later words'")
    await_checkpoint(shard, "n2")
    files = list((shard.dir / "n2/patches").iterdir())
    assert any(b"later" in file.read_bytes() for file in files)
    for file in files:
        overwrite(file, 30, b"damage")
    shard.run("compare")
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    assert shard.sql(NOTE, node="n2") == [("later words",)]


def test_a_failed_read_of_the_patch_files_is_no_damage(new_shard):
    shard = shard_with_a_note(new_shard, standbys=0)
    place_of(shard, "n1", b"first words")
    shard.sql("UPDATE notes SET note = 'later words'")
    await_checkpoint(shard, "n1")
    shard.kill("n1")
    shard.run("cluster", "stop", "n1")
    assert any(b"later" in file.read_bytes() for file in (shard.dir / "n1/patches").iterdir())
    shard.run("cluster", "start", "n1", env={"TIDELINE_FAULTS": "pages.read_patches=fail@1"}, check=False)
    eventually("it has started", lambda: shard.node("n1")["state"] in ("primary", "unusable"))
    assert "pages.read_patches" in (shard.dir / "n1.log").read_text()
    assert shard.sql(NOTE, node="n1") == [("later words",)]


def test_a_stale_page_that_its_note_hides_too(new_shard):
    shard = shard_with_a_note(new_shard, "page_check_interval=0s")
    file, place = place_of(shard, "n2", b"first words")
    old = file.read_bytes()[place : place + PAGE]
    shard.sql("UPDATE notes SET note = 'later words'")
    assert place_of(shard, "n2", b"later words")[1] == place
    shard.run("cluster", "stop", "n2")
    overwrite(file, place, old)
    take_back_version(shard.dir / "n2", place, old)
    shard.run("cluster", "start", "n2", "--set", "page_check_interval=500ms")
    await_mending(shard, "n2")
    assert shard.sql(NOTE, node="n2") == [("later words",)]


def test_standbys_that_differ_from_the_primary_alike_are_noticed(new_shard):
    shard = shard_with_a_note(new_shard, "page_check_interval=500ms")
    file, place = place_of(shard, "n2", b"first words")
    old = file.read_bytes()[place : place + PAGE]
    shard.sql("UPDATE notes SET note = 'later words'")
    files = {node: place_of(shard, node, b"later words")[0] for node in ("n2", "n3")}
    for node, file in files.items():
        shard.run("cluster", "stop", node)
        overwrite(file, place, old)
        take_back_version(shard.dir / node, place, old)
    for node in files:
        shard.run("cluster", "start", node, "--set", "page_check_interval=0s")
    eventually("the primary says so", lambda: "pages.differ" in (shard.dir / "n1.log").read_text())
    assert shard.sql(NOTE, node="n1") == [("later words",)]


def test_a_bad_page_that_a_query_meets_is_fetched(new_shard):
    shard = shard_with_a_note(new_shard)
    file, place = place_of(shard, "n2", b"first words")
    shard.run("cluster", "stop", "n2")
    overwrite(file, place + 4000, b"!")
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    with pytest.raises(psycopg.Error):
        shard.sql(NOTE, node="n2")
    await_mending(shard, "n2")
    assert shard.sql(NOTE, node="n2") == [("first words",)]


@pytest.mark.parametrize("node", ["n1", "n2"])
def test_one_of_two_nodes_fetches_a_page_that_a_query_meets(new_shard, node):
    shard = shard_with_a_note(new_shard, "page_check_interval=0s", standbys=1)
    file, place = place_of(shard, node, b"first words")
    shard.run("cluster", "down")
    overwrite(file, place + 4000, b"!")
    shard.run("cluster", "up")
    if shard.primary() != "n1":
        shard.run("switchover")
    with pytest.raises(psycopg.Error):
        shard.sql(NOTE, node=node)
    await_mending(shard, node)
    assert shard.sql(NOTE, node=node) == [("first words",)]
    shard.sql("INSERT INTO payments VALUES (1, 1)")


def test_one_of_two_nodes_fetches_a_page_that_nobody_reads(new_shard):
    shard = shard_with_a_note(new_shard, "page_check_interval=500ms", standbys=1)
    file, place = place_of(shard, "n1", b"first words")
    overwrite(file, place + 4000, b"!")
    await_mending(shard, "n1")


@pytest.mark.parametrize("standbys", [1, 2])
def test_a_primarys_stale_page_is_not_spread_to_the_standbys(new_shard, standbys):
    shard = shard_with_a_note(new_shard, standbys=standbys)
    file, place = place_of(shard, "n1", b"first words")
    old = file.read_bytes()[place : place + PAGE]
    shard.sql("INSERT INTO notes VALUES ('later words' || repeat('.', 100))")
    place_of(shard, "n1", b"later words")
    shard.run("pause")
    shard.kill("n1")
    shard.await_state("n1", "down")
    overwrite(file, place, old)
    take_back_version(shard.dir / "n1", place, old)
    shard.run("cluster", "start", "n1")
    shard.primary()
    with contextlib.suppress(psycopg.Error):
        shard.sql("INSERT INTO notes VALUES ('built on sand')", node="n1")
    for node in ("n2", "n3")[:standbys]:
        shard.await_state(node, "unusable")
        assert "pages.mending" not in (shard.dir / f"{node}.log").read_text()


def test_a_resync_leaves_the_last_sound_copy_of_a_page_in_service(new_shard):
    shard = shard_with_a_note(new_shard, "page_check_interval=0s", standbys=1)
    file, place = place_of(shard, "n1", b"first words")
    overwrite(file, place + 4000, b"!")
    refused = shard.run("resync", "n2", check=False)
    assert refused.returncode != 0
    assert "last sound copy" in refused.stderr
    assert f"page {place // PAGE} is damaged" in refused.stderr
    shard.run("switchover")
    shard.run("resync", "n1")
    shard.run("compare")
    assert shard.sql(NOTE, node="n1") == [("first words",)]


def test_a_lone_node_reports_a_bad_page_and_serves_on(new_shard, folder, spawn):
    shard = shard_with_a_note(new_shard, "page_check_interval=500ms", standbys=0)
    file, place = place_of(shard, "n1", b"first words")
    overwrite(file, place + 4000, b"!")
    Prometheus(shard, shard.dir / "secrets", folder, spawn).expect(
        "PagesDiffer", f"page {place // PAGE} is damaged"
    )
    shard.sql("INSERT INTO payments VALUES (1, 1)")
