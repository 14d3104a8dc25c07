"""A deleted key that parted two pages leaves the backups, though the disk was full. Mounting takes root."""

import contextlib
import struct
from typing import NamedTuple

from harness import connect, eventually
from small_values import on_small_disk

PAGE = 8192
NODE = 2  # A kind of page.


class Node(NamedTuple):
    level: int
    low: bytes
    high: bytes


def nodes_of_cards(shard, file):
    """For each page of the file, its level and fences if it is the table's. See src/tree/node.h."""

    def node(page):
        body = page[24:]
        low, high = (struct.unpack_from("<HH", body, slot) for slot in (8, 14))
        return Node(body[1], *(body[start : start + size] for start, size in (low, high)))

    shard.run("backup", "create", "--checkpoint-spread", "1ms")
    data = file.read_bytes()
    pages = [data[start : start + PAGE] for start in range(0, len(data), PAGE)]
    return [node(page) if page[24] == NODE and b"k" * 300 in page else None for page in pages]


def fill_the_file_with_cards(shard, file):
    """Every leaf ends up full. A fence is half as long where it parts two groups of keys."""
    shard.sql("CREATE TABLE cards (number text PRIMARY KEY, note text)")
    rows, more = 0, 300
    while more and rows < 10_000:
        shard.sql(f"""INSERT INTO cards
            SELECT repeat('k', 300) || 10000 + n / 141 || repeat('k', 300) || 10000 + n, 'a long note'
            FROM generate_series({rows}, {rows + more - 1}) n""")
        rows += more
        nodes = nodes_of_cards(shard, file)
        more = 7 * next(spare for spare, node in enumerate(reversed(nodes)) if node)
    return [node for node in nodes if node]


def test_a_deleted_key_leaves_the_backups_of_a_full_disk(mount, folder, new_shard):
    settings = [on_small_disk(mount, folder, "n1", 96), "repo_compression=0"]
    shard = new_shard().up(standbys=0, settings=settings)

    def is_backed_up(key):
        backup = shard.dir / "repo/backups" / shard.json("backup", "create")["id"]
        return any(key.encode() in piece.read_bytes() for piece in backup.glob("pages/*"))

    nodes = fill_the_file_with_cards(shard, folder / "disk/data/pages/000000.pages")
    # The first leaf of its parent can merge only with the next, which must take the longer fence.
    firsts = {node.low for node in nodes if node.level == 1}
    leaf = next(n for n in nodes if n.level == 0 and n.low in firsts and len(n.low) > len(n.high) + 100)
    bounds = [fence[1:].decode() for fence in (leaf.low, leaf.high)]
    with connect(shard.conninfo()) as reader, (folder / "disk/other").open("wb", buffering=0) as other:
        reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM cards")
        keys = shard.sql("DELETE FROM cards WHERE number >= %s AND number < %s RETURNING number", bounds)

        def fill():
            with contextlib.suppress(OSError):
                while True:
                    other.write(bytes(1 << 20))

        before = shard.node("n1")["data_bytes"]
        fill()
        with contextlib.suppress(AssertionError):  # There may be none.
            eventually("free pages give room back", lambda: shard.node("n1")["data_bytes"] < before, 5)
        fill()
    [first], [last] = min(keys), max(keys)
    with contextlib.suppress(AssertionError):  # A backup may need room too.
        eventually("clean-up meets the full disk", lambda: not is_backed_up(last))
    (folder / "disk/other").unlink()
    eventually("the rows are cleaned up", lambda: not is_backed_up(last))
    eventually("the fence is gone", lambda: not is_backed_up(first))
