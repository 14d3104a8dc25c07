"""Large values stay in the log's files, which each node keeps and collects."""

import os

import psycopg
import pytest
from harness import STEADY, eventually

ROWS = 1000
SETTINGS = [STEADY, "redo_time=200ms", "archive_interval=200ms"]
CREATE = f"""
CREATE TABLE receipts (id int PRIMARY KEY, turn int, body text);
INSERT INTO receipts SELECT n, 0, repeat(md5(n::text), 220) FROM generate_series(1, {ROWS}) n
"""
REPLACE = "UPDATE receipts SET turn = turn + 1, body = repeat(md5((id + turn + 1)::text), 220) WHERE {}"
AUDIT = "SELECT count(*), sum(turn) FROM receipts WHERE body = repeat(md5((id + turn)::text), 220)"


def hole_bytes(file):
    facts = file.stat()
    return facts.st_size - facts.st_blocks * 512


def await_kept_log(shard, node):
    eventually("log is kept", lambda: list((shard.dir / node).glob("log/*.kept")))


def audit_everywhere(shard, turns):
    shard.run("status", "--wait", "90s")
    shard.await_replay()
    for node in (shard.primary(), *shard.standbys()):
        assert shard.sql(AUDIT, node=node) == [(ROWS, turns)]
    shard.run("compare")


def test_replaced_values_are_collected_and_the_others_outlive_crashes_and_a_restore(new_shard):
    shard = new_shard().up(standbys=0, settings=SETTINGS)
    shard.sql(CREATE)
    shard.run("backup", "create")
    replaced = []

    def replace_more():  # Each turn leaves a hundredth behind, in every one of its files.
        turn = min(len(replaced) + 1, 100)
        shard.sql(REPLACE.format(f"id % 100 >= {turn}"))
        replaced.append(ROWS // 100 * (100 - turn))

    def first_file_is_a_pack():  # Files are collected only while they are over their budget.
        replace_more()
        names = [file.stem.split("-") for file in (shard.dir / "n1/log").glob("*.kept")]
        packs = {int(start, 16): int(size, 16) for start, _, number, size in names if number != "0"}
        return 0 in packs and sum(packs.values()) >= 1 << 20

    eventually("the survivors have moved", first_file_is_a_pack)
    turns = sum(replaced)
    shard.kill("n1")
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "primary")
    assert shard.sql(AUDIT) == [(ROWS, turns)]
    shard.run("backup", "create", "--incremental")
    assert new_shard("copy").up("--from-repo", shard.dir / "repo", standbys=0).sql(AUDIT) == [(ROWS, turns)]


def test_a_resync_brings_back_the_values_of_deleted_files(new_shard):
    shard = new_shard().up(settings=[*SETTINGS, "page_check_interval=0s"])
    shard.sql(CREATE)
    await_kept_log(shard, "n3")
    shard.run("cluster", "stop", "n3")
    for file in (shard.dir / "n3/log").glob("*.kept"):
        file.unlink()
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
    assert shard.run("compare", check=False).returncode != 0
    shard.run("resync", "n3")
    audit_everywhere(shard, 0)


@pytest.mark.parametrize("harm", ["deleted while it is down", "cut short while it runs"])
def test_status_shows_lost_files_before_a_value_is_read(new_shard, harm):
    shard = new_shard().up(standbys=0, settings=[*SETTINGS, "page_check_interval=0s"])
    shard.sql(CREATE)
    await_kept_log(shard, "n1")
    if harm.startswith("deleted"):
        shard.run("cluster", "stop", "n1")
        for file in (shard.dir / "n1/log").glob("*.kept"):
            file.unlink()
        shard.run("cluster", "start", "n1")
    else:
        os.truncate(min((shard.dir / "n1/log").glob("*.kept")), 4096)
    eventually("status says so", lambda: "missing or cut short" in shard.run("status", check=False).stdout)


def test_a_single_node_serves_again_once_its_files_are_put_back(new_shard):
    shard = new_shard().up(standbys=0, settings=[*SETTINGS, "page_check_interval=0s"])
    shard.sql(CREATE)
    await_kept_log(shard, "n1")
    shard.run("cluster", "stop", "n1")
    files = list((shard.dir / "n1/log").glob("*.kept"))
    for file in files:
        file.rename(shard.dir / file.name)
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "primary")
    shard.sql("INSERT INTO receipts VALUES (0, 0, repeat(md5('0'), 220))")
    with pytest.raises(psycopg.Error):
        shard.sql(AUDIT)
    shard.await_state("n1", "unusable")
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "start", "n1", check=False)
    shard.await_state("n1", "unusable")  # A restart alone changes nothing.
    shard.run("cluster", "stop", "n1")
    for file in files:
        (shard.dir / file.name).rename(file)
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "primary")
    assert shard.sql(AUDIT) == [(ROWS + 1, 0)]


def test_a_restore_that_reuses_a_folder_keeps_its_values(new_shard):
    shard = new_shard().up(standbys=0, settings=SETTINGS)
    shard.sql(CREATE)
    shard.sql("CREATE TABLE more (id int, turn int, body text)")
    shard.sql("INSERT INTO more SELECT receipts.* FROM receipts, generate_series(1, 3)")
    shard.run("backup", "create", "--checkpoint-spread", "1ms")
    await_kept_log(shard, "n1")
    shard.run("cluster", "stop", "n1")
    assert "Kept" in shard.run("restore", "--reuse", "--into", shard.dir / "n1").stderr
    shard.run("rollback", "n1", "--yes")
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "primary")
    assert shard.sql(AUDIT) == [(ROWS, 0)]
    assert shard.sql(AUDIT.replace("receipts", "more")) == [(3 * ROWS, 0)]


def test_values_of_0_4_0_give_their_pages_back_once_they_are_replaced(sample):
    def recipe(shard):
        shard.sql(CREATE)
        shard.await_replay()
        shard.run("backup", "create", "--from", "n2", "--checkpoint-spread", "1ms")

    shard = sample("0.4.0", recipe, standbys=2, settings=SETTINGS).start()
    files = [shard.dir / node / "pages/000000.pages" for node in ("n1", "n2")]
    audit_everywhere(shard, 0)
    assert max(map(hole_bytes, files)) <= ROWS * 4096
    shard.sql(REPLACE.format("id % 2 = 0"))
    audit_everywhere(shard, ROWS // 2)
    shard.sql(REPLACE.format("true"))
    eventually("they are holes", lambda: min(map(hole_bytes, files)) > ROWS * 4096)
    audit_everywhere(shard, ROWS * 3 // 2)
