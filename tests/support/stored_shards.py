"""Packs a stopped shard's folders, and starts a shard on such an archive. They are in tests/stored."""

import json
import shutil
import tarfile

from harness import ROOT

STORED = ROOT / "tests/stored"


def made_up_secrets(folder):
    """The settings that the stored password and repository need."""
    settings = []
    for name in ("superuser_password", "repo_key"):
        (folder / name).touch(0o600)
        (folder / name).write_text(f"the {name} of the stored test data")
        settings.append(f"{name}_file={folder / name}")
    return settings


def pack(folder, names, archive):
    def without_home(entry):  # With it, the unpacked nodes would take themselves for a copy of the shard.
        return None if entry.name.endswith("/home") else entry

    with tarfile.open(archive, "w:xz", preset=9) as contents:
        for name in names:
            contents.add(folder / name, name, filter=without_home)


def unpack(archive, folder):
    with tarfile.open(archive) as contents:
        contents.extractall(folder)
    for segment in folder.glob("n?/log/*"):
        segment.touch()  # Else the nodes would take themselves for a copy of the shard.
    return folder


def crc32c(text):
    crc = 0xFFFFFFFF
    for byte in text.encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (crc & 1) * 0x82F63B78
    return crc ^ 0xFFFFFFFF


def with_members(record, members):
    sealed = json.loads(record)
    sealed["record"]["members"] = members
    sealed["crc32c"] = crc32c(json.dumps(sealed["record"], sort_keys=True, separators=(",", ":")))
    return json.dumps(sealed)


def replace_folders(shard, unpacked, settings):
    """Makes a stopped local shard of the unpacked nodes and their repository. Gives its members."""
    nodes = [node.name for node in unpacked.glob("n?")]
    shard.up(standbys=len(nodes) - 1, settings=settings)
    shard.down()
    members = json.loads((shard.dir / "n1/shard.json").read_text())["record"]["members"]
    for name in (*nodes, "repo", "etcd"):
        shutil.rmtree(shard.dir / name)
    for name in (*nodes, "repo"):
        (unpacked / name).rename(shard.dir / name)
    for record in shard.dir.glob("n?/shard.json"):
        record.write_text(with_members(record.read_text(), members))
    return members


def start_on(shard, unpacked):
    """Brings a new local shard up on the unpacked nodes and their repository."""
    members = replace_folders(shard, unpacked, made_up_secrets(unpacked.parent))
    assert "recover-etcd" in shard.refusal("cluster", "up")
    for member in members:
        shard.await_state(member["name"], "catching_up")
    shard.run("recover-etcd")
    shard.run("status", "--wait", "90s")
    return shard
