"""The kept log gives its space back on a disk that is nearly full. Mounting takes root."""

import random

import psycopg
from harness import eventually

MIB = 1 << 20
ROWS = 8_000
BODY = "repeat(md5((id + {})::text), 220)"


def test_large_values_are_replaced_and_dropped_on_a_small_disk(mount, folder, new_shard):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", "size=128m", "tmpfs")
    shard = new_shard().up(standbys=0, settings=[f"n1.data_dir={disk}/data"])
    shard.sql("CREATE TABLE receipts (id int PRIMARY KEY, turn int, body text)")

    def is_admitted(statement):
        try:
            shard.sql(statement)
        except psycopg.errors.DiskFull:
            return False
        return True

    def add(first):
        ids = f"generate_series({first}, {first + 199})"
        return f"INSERT INTO receipts SELECT id, 0, {BODY.format(0)} FROM {ids} id"

    chance = random.Random(1)
    change = f"UPDATE receipts SET turn = turn + 1, body = {BODY.format('turn + 1')} WHERE id IN "
    changes = [change + str(tuple(chance.sample(range(ROWS), 200))) for _ in range(80)]
    for statement in [*map(add, range(0, ROWS, 200)), *changes]:
        eventually("there is room", lambda statement=statement: is_admitted(statement))
    right = f"SELECT count(*), sum(turn) FROM receipts WHERE body = {BODY.format('turn')}"
    assert shard.sql(right) == [(ROWS, 200 * len(changes))]
    assert shard.node("n1")["kept_log_bytes"] > 0

    assert not all(is_admitted(add(first)) for first in range(ROWS, 4 * ROWS, 200))
    eventually("the table is dropped", lambda: is_admitted("DROP TABLE receipts"))
    eventually("its space is back", lambda: shard.node("n1")["data_bytes"] < 24 * MIB)
    eventually("writes are admitted", lambda: is_admitted("CREATE TABLE next (id int PRIMARY KEY)"))
