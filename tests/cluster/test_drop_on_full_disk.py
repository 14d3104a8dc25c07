"""DROP TABLE makes room on a disk that refuses writes. Mounting takes root."""

import shutil

from harness import eventually

MIB = 1 << 20
TABLES = """CREATE TABLE accounts (id int PRIMARY KEY);
    CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts);
    CREATE TABLE holds (id int PRIMARY KEY, account int REFERENCES accounts)"""


def test_tables_with_foreign_keys_are_dropped(mount, folder, new_shard):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", "size=512m", "tmpfs")
    shard = new_shard().up(standbys=0, settings=[f"n1.data_dir={disk}/data"])
    shard.sql(TABLES)
    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 58 * MIB))
    eventually("writes are refused", lambda: shard.node("n1")["refusing_writes"])

    shard.sql("DROP TABLE entries")
    shard.sql("DROP TABLE accounts CASCADE")
    assert shard.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'") == [("holds",)]
