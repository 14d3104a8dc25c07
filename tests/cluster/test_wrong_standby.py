"""A standby's page may be wrong and yet pass its checksums, as after a rollback by 0.5.0."""

import shutil
import struct

from harness import STEADY, eventually
from imagined_archive import crc32c

PAGE, HEADER = 8192, 24
LAYOUT_WITHOUT_DIGEST = 1


def falsify(file, right, wrong):
    pages = file.read_bytes()
    number = pages.index(right) // PAGE
    page = pages[number * PAGE :][:PAGE].replace(right, wrong)
    body = page[HEADER:]
    head = page[:8] + struct.pack(
        "<3I", crc32c(body) ^ crc32c(bytes(len(body))), LAYOUT_WITHOUT_DIGEST, number
    )
    with file.open("r+b") as opened:
        opened.seek(number * PAGE)
        opened.write(head + struct.pack("<I", crc32c(head)) + body)


def test_a_clone_gets_none_of_its_wrong_pages(new_shard):
    shard = new_shard().up(settings=[STEADY, "redo_time=1s", "page_check_interval=0s"])
    shard.sql("CREATE TABLE account (note text); CREATE TABLE pad (note text)")
    shard.sql("INSERT INTO account VALUES ('it holds 100')")

    def first_log_is_gone():  # Or an empty node would replay it all.
        shard.sql("INSERT INTO pad SELECT repeat(md5(n::text), 30) FROM generate_series(1, 100) n")
        return not (shard.dir / "n1/log/0000000000000000.log").exists()

    eventually("the first log is gone", first_log_is_gone)
    shard.await_replay()
    shard.run("backup", "create", "--from", "n2", "--checkpoint-spread", "1ms")
    shard.run("cluster", "stop", "n2")
    falsify(shard.dir / "n2/pages/000000.pages", b"it holds 100", b"it holds 999")
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    assert shard.sql("SELECT note FROM account", node="n2") == [("it holds 999",)]

    shard.run("cluster", "stop", "n3")
    shutil.rmtree(shard.dir / "n3")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
    assert shard.node("n3")["last_rejoin"]["bytes_copied"] > 0
    assert shard.sql("SELECT note FROM account", node="n3") == [("it holds 100",)]
