"""Values of a few KiB on small disks. Mounting takes root."""

import psycopg
from harness import eventually

TABLE = "CREATE TABLE docs (id int PRIMARY KEY, body text)"
RIGHT = "SELECT count(*) FROM docs WHERE body = repeat(md5(id::text), 94)"


def is_admitted(shard, statement):
    try:
        shard.sql(statement)
    except psycopg.errors.DiskFull:
        return False
    return True


def insist(shard, statement):
    eventually("there is room", lambda: is_admitted(shard, statement))


def adding(first, count):
    ids = f"generate_series({first}, {first + count - 1})"
    return f"INSERT INTO docs SELECT id, repeat(md5(id::text), 94) FROM {ids} id"


def on_small_disk(mount, folder, node, megabytes):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs")
    return f"{node}.data_dir={disk}/data"
