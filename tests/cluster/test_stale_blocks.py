"""A value that ends in its own CRC32C leaves its page's CRC32C as it was."""

import psycopg
import pytest
from harness import eventually, position, sql
from imagined_archive import crc32c

BLOCK = 4096


def sealed(amount):
    body = b"terms " * 150 + f"amount={amount:08};".encode()
    return body + crc32c(body).to_bytes(4, "little")


def test_a_stale_block_is_refused_though_recovery_edits_its_page(new_shard):
    shard = new_shard().up(standbys=0, settings=["redo_time=2s"])
    pages = shard.dir / "n1/pages/000000.pages"

    def written():
        shard.run("backup", "create", "--checkpoint-spread", "1s")
        return pages.read_bytes()

    shard.sql("CREATE TABLE orders (id int PRIMARY KEY, n int, body bytea)")
    for key in range(1, 8):
        shard.sql("INSERT INTO orders VALUES (%s, 0, %s)", (key, sealed(key)))
    old = written()
    # Its amount lies in the page's second block, and its row's header in the first.
    [key] = [key for key in range(1, 8) if BLOCK - 890 <= old.find(sealed(key)) % (2 * BLOCK) < BLOCK]
    shard.sql("UPDATE orders SET body = %s WHERE id = %s", (sealed(5000), key))
    block = written().index(sealed(5000)) // BLOCK * BLOCK + BLOCK
    shard.sql("UPDATE orders SET n = 1 WHERE id = 7")
    saved = shard.saved()
    eventually("that is in a patch", lambda: position(shard.node("n1").get("redo_lsn") or "0/0") >= saved)
    conninfo = shard.conninfo()
    shard.kill("n1")
    shard.run("cluster", "stop", "n1")
    with pages.open("r+b") as file:
        file.seek(block)
        file.write(old[block : block + BLOCK])
    shard.run("cluster", "start", "n1", check=False)
    eventually("it has started", lambda: shard.node("n1")["state"] in ("primary", "unusable"))
    with pytest.raises(psycopg.Error):
        sql(conninfo, "SELECT body FROM orders WHERE id = %s", (key,))
