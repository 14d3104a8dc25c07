"""Prepared statements that lie idle keep no catalog of their own."""

import re
from pathlib import Path

from harness import connect

TABLES, STATEMENTS = 16, 300
CATALOG_MIB = 1  # At least: each table's record holds a long default.


def test_idle_statements_do_not_keep_the_catalogs_that_ddl_leaves_behind(lone_node):
    status = Path(f"/proc/{(lone_node.dir / 'n1.pid').read_text().split()[0]}/status")

    def resident_mib():
        return int(re.search(r"RssAnon:\s+(\d+)", status.read_text())[1]) // 1024

    with connect(lone_node.conninfo(), autocommit=True) as owner:
        owner.execute("CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE staging (n int)")
        memo = "x" * (CATALOG_MIB * 2**20 // TABLES)
        for number in range(TABLES):
            owner.execute(f"CREATE TABLE t{number} (n positive, memo text DEFAULT '{memo}')")
        before = resident_mib()
        for number in range(STATEMENTS):
            owner.execute("TRUNCATE staging")
            owner.execute(f"PREPARE p{number} AS INSERT INTO t0 VALUES (1, ''); EXECUTE p{number}")
        assert resident_mib() - before < STATEMENTS * CATALOG_MIB // 2
