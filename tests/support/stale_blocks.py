"""A value that ends in its own CRC32C leaves its page's CRC32C as it was."""

from harness import eventually, position, sql
from imagined_archive import crc32c

BLOCK = 4096


def sealed(amount):
    body = b"terms " * 150 + f"amount={amount:08};".encode()
    return body + crc32c(body).to_bytes(4, "little")


def lose_a_block(shard, later="UPDATE orders SET n = 1 WHERE id = 7"):
    """Crashes the only node, with an edit to replay on a page with a stale block. Gives that order's key."""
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
    shard.sql(later)
    saved = shard.saved()
    eventually("that is in a patch", lambda: position(shard.node("n1").get("redo_lsn") or "0/0") >= saved)
    shard.kill("n1")
    shard.run("cluster", "stop", "n1")
    with pages.open("r+b") as file:
        file.seek(block)
        file.write(old[block : block + BLOCK])
    return key


def start_again(shard):
    shard.run("cluster", "start", "n1", check=False)
    eventually("it has started", lambda: shard.node("n1")["state"] in ("primary", "unusable"))


def read_order(conninfo, key):
    return sql(conninfo, "SELECT body FROM orders WHERE id = %s", (key,))
