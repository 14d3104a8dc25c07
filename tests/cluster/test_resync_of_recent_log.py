"""A resync judges what the disk holds, though recent log is still in memory too."""

import random

from harness import STEADY


def test_it_mends_a_value_whose_record_is_still_in_memory(new_shard):
    shard = new_shard().up(settings=[STEADY])
    values = [random.Random(number).randbytes(7000) for number in range(40)]
    shard.sql("CREATE TABLE receipts (id int PRIMARY KEY, body bytea)")
    for row in enumerate(values):
        shard.sql("INSERT INTO receipts VALUES (%s, %b)", row)
    shard.await_replay()
    shard.run("backup", "create", "--from", "n2", "--checkpoint-spread", "1s")

    part = values[20][3000:3064]
    (segment,) = (file for file in (shard.dir / "n2/log").iterdir() if part in file.read_bytes())
    with segment.open("r+b") as log:
        log.seek(log.read().index(part))
        log.write(bytes(len(part)))

    shard.run("resync", "n2")
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    shard.run("compare")
    assert shard.sql("SELECT id, body FROM receipts ORDER BY id", node="n2") == list(enumerate(values))
