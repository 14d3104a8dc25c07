"""What earlier versions stored still opens, rewinds and restores. See make_stored.py."""

import json
import re

import pytest
from harness import tideline
from make_stored import NODES, answers
from stored_shards import STORED, made_up_secrets, start_on, unpack

pytestmark = pytest.mark.parametrize(
    "archive", sorted(STORED.glob("version-*.tar.xz")), ids=lambda path: path.name
)
# Built-in roles are not stored, and these were not listed then.
NEWER_ROLES = r"pg_(database_owner|monitor|read_all_(settings|stats)|signal_backend|stat_scan_tables)\n"


@pytest.fixture
def stored(archive, folder):
    return unpack(archive, folder / "stored")


def check(conninfo, stored, moment):
    expected = json.loads((stored / "expected.json").read_text())[moment]
    found = answers(conninfo, list(expected))
    assert {query: re.sub(NEWER_ROLES, "", rows) for query, rows in found.items()} == expected


def test_the_nodes_recover_and_the_diverged_one_rewinds(stored, folder, new_shard):
    shard = start_on(new_shard(), stored)
    rejoin = shard.node("n1")["last_rejoin"]
    assert rejoin["method"] == "rewind" and rejoin["bytes_copied"] > 0
    assert len(shard.json("discarded", "n1")["transactions"]) == 1
    for name in NODES:
        check(shard.conninfo(name), stored, "end")
    assert shard.sql("INSERT INTO accounts (owner) VALUES ('new') RETURNING id > 650, branch") == [(True, 7)]
    shard.run("backup", "create", "--incremental")
    shard.run("compare")

    # Now the repository has objects of both programs, as those without frames and those with them.
    shard.sql("DELETE FROM accounts WHERE owner = 'new'")
    shard.await_archive()
    source = ("--from-repo", shard.dir / "repo", "--on-demand", "--read-only")
    copy = new_shard("copy").up(*source, standbys=0, settings=made_up_secrets(folder)[1:])
    check(copy.conninfo(), stored, "end")


def test_the_repository_verifies_and_restores(stored, folder, new_shard):
    key = made_up_secrets(folder)[1]
    tideline("backup", "verify", "--repo", stored / "repo", "--set", key)
    for name, moment, flags in (
        ("end", "end", ()),
        ("before", "before the failover", ("--to-name", "before the failover")),
        ("copy", "end", ("--on-demand", "--read-only")),
    ):
        copy = new_shard(name).up("--from-repo", stored / "repo", *flags, standbys=0, settings=[key])
        check(copy.conninfo(), stored, moment)
