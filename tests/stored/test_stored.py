"""What earlier versions stored still opens, rewinds and restores. See make_stored.py."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest
from harness import tideline
from make_stored import NODES, answers, made_up_secrets

pytestmark = pytest.mark.parametrize(
    "archive", sorted(Path(__file__).parent.glob("version-*.tar.xz")), ids=lambda path: path.name
)


@pytest.fixture
def stored(archive, folder):
    with tarfile.open(archive) as contents:
        contents.extractall(folder / "stored")
    for segment in folder.glob("stored/n?/log/*"):
        segment.touch()  # Else the nodes would take themselves for a copy of the shard.
    return folder / "stored"


def check(conninfo, stored, moment):
    expected = json.loads((stored / "expected.json").read_text())[moment]
    # A built-in role is not stored, and this one was not listed then.
    found = answers(conninfo, list(expected))
    assert {query: rows.replace("pg_database_owner\n", "") for query, rows in found.items()} == expected


def crc32c(text):
    crc = 0xFFFFFFFF
    for byte in text.encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (crc & 1) * 0x82F63B78
    return crc ^ 0xFFFFFFFF


def move_to_free_ports(record_file, members):
    sealed = json.loads(record_file.read_text())
    sealed["record"]["members"] = members
    sealed["crc32c"] = crc32c(json.dumps(sealed["record"], sort_keys=True, separators=(",", ":")))
    record_file.write_text(json.dumps(sealed))


def test_the_nodes_recover_and_the_diverged_one_rewinds(stored, folder, new_shard):
    shard = new_shard().up(settings=made_up_secrets(folder))
    shard.down()
    members = json.loads((shard.dir / "n1/shard.json").read_text())["record"]["members"]
    for name in (*NODES, "repo", "etcd"):
        shutil.rmtree(shard.dir / name)
    for name in (*NODES, "repo"):
        (stored / name).rename(shard.dir / name)
    for name in NODES:
        move_to_free_ports(shard.dir / name / "shard.json", members)

    assert "recover-etcd" in shard.refusal("cluster", "up")
    for name in NODES:
        shard.await_state(name, "catching_up")
    shard.run("recover-etcd")
    shard.run("status", "--wait", "90s")
    rejoin = shard.node("n1")["last_rejoin"]
    assert rejoin["method"] == "rewind" and rejoin["bytes_copied"] > 0
    assert len(shard.json("discarded", "n1")["transactions"]) == 1
    for name in NODES:
        check(shard.conninfo(name), stored, "end")
    assert shard.sql("INSERT INTO accounts (owner) VALUES ('new') RETURNING id > 650, branch") == [(True, 7)]
    shard.run("backup", "create", "--incremental")
    shard.run("compare")


def test_the_repository_verifies_and_restores(stored, folder, new_shard):
    key = made_up_secrets(folder)[1]
    tideline("backup", "verify", "--repo", stored / "repo", "--set", key)
    for name, target in {"end": (), "before the failover": ("--to-name", "before the failover")}.items():
        copy = new_shard(name.split()[0]).up(
            "--from-repo", stored / "repo", *target, standbys=0, settings=[key]
        )
        check(copy.conninfo(), stored, name)
