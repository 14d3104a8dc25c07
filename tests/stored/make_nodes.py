"""Writes nodes/NAME.tar.xz: a stopped node and its repository, with something that only 0.3.0 could store.

    PYTHONPATH=.:tests/support /usr/bin/python3 tests/stored/make_nodes.py NAME...

TIDELINE_PROGRAM must name that release's program, built from commit d8d19d6. The fixture `stored_node` starts
today's program on such a node.
"""

import sys
import tempfile
from pathlib import Path

from harness import LocalShard
from stored_shards import STORED, made_up_secrets, pack

from bench.tools import SCRATCH

SIDES = "CREATE TYPE way AS ENUM ('in', 'out'); CREATE DOMAIN side AS way"
KEYED_SIDES = "CREATE TABLE sides (side side PRIMARY KEY)"
# Each string is a transaction.
NODES = {
    "domain-in-key": [SIDES, f"{KEYED_SIDES}; CREATE TABLE entries (side side REFERENCES sides)"],
    "domain-in-view": [SIDES, f"{KEYED_SIDES}; CREATE VIEW v AS SELECT side = 'in' FROM sides"],
    "lax-definitions": [
        f"""{SIDES};
        CREATE TABLE sides (side side PRIMARY KEY, other side, way way CHECK (way <> 'in'::side));
        INSERT INTO sides VALUES ('in', 'out', 'out'), ('out', 'out', NULL);
        CREATE ROLE clerk; CREATE SEQUENCE numbers; ALTER SEQUENCE numbers OWNER TO clerk;
        CREATE TABLE entries (id int DEFAULT nextval('numbers'), side side REFERENCES sides);
        ALTER SEQUENCE numbers OWNED BY entries.id; INSERT INTO entries (side) VALUES ('in')"""
    ],
    "late-rename": [
        "CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)",
        "INSERT INTO accounts VALUES (1)",
        "INSERT INTO other SELECT generate_series(1, 40); ALTER TABLE accounts RENAME TO former",
    ],
}


def make(name):
    with tempfile.TemporaryDirectory(dir=SCRATCH) as scratch:
        shard = LocalShard(Path(scratch) / "shard")
        try:
            shard.up(standbys=0, settings=made_up_secrets(Path(scratch)))
            for transaction in NODES[name]:
                shard.sql(transaction)
        finally:
            shard.down()
        pack(shard.dir, ("n1", "repo"), STORED / f"nodes/{name}.tar.xz")


if __name__ == "__main__":
    for name in sys.argv[1:]:
        make(name)
