"""During an upgrade, the last release heeds the damage that this one has found."""

from harness import Payments, running_release, tideline
from test_second_repository import complete, secret


def back_up(shard):
    """Some chunks of log after the last backup."""
    for _ in range(2):
        shard.sql("INSERT INTO payments SELECT count(*), 1 FROM payments")
        shard.await_archive()
    return shard.json("backup", "create")["id"]


def flip_a_bit(shard, backup):
    piece = min(shard.dir.glob(f"repo/backups/{backup}/pages/*"))
    contents = bytearray(piece.read_bytes())
    contents[len(contents) // 2] ^= 1
    piece.unlink()
    piece.write_bytes(contents)


def test_the_last_release_heeds_damage_found_in_an_encrypted_repository(new_shard, folder):
    key = secret(folder, "key")
    with running_release("0.5.0"):
        shard = new_shard().up(standbys=0, settings=[f"repo_key_file={key}"])
        shard.sql(Payments.TABLE)
        sound, damaged = back_up(shard), back_up(shard)
    flip_a_bit(shard, damaged)
    assert "is damaged" in shard.refusal("backup", "verify", "--work-dir", folder)
    with running_release("0.5.0"):
        shard.run("backup", "expire", "--keep", 1, "--grace", "0s", check=False)
    assert sound in complete(shard)


def test_a_sealed_finding_stops_the_last_releases_expiry_while_it_stands(new_shard, folder):
    key = secret(folder, "key")
    shard = new_shard().up(standbys=0, settings=[f"repo_key_file={key}"])
    shard.sql(Payments.TABLE)
    sound, damaged = back_up(shard), back_up(shard)

    def expire_by_the_last_release():
        with running_release("0.5.0"):
            tideline("backup", "expire", "--repo", shard.dir / "repo", "--key-file", key, "--keep", 1)
        return complete(shard)

    flip_a_bit(shard, damaged)
    assert "is damaged" in shard.refusal("backup", "verify", "--work-dir", folder)
    findings = list(shard.dir.glob("repo/findings/**/*-*"))
    assert findings
    assert not any(damaged.encode() in finding.read_bytes() for finding in findings)
    assert expire_by_the_last_release() == [sound]

    flip_a_bit(shard, damaged)
    shard.run("backup", "verify", "--work-dir", folder)
    assert expire_by_the_last_release() == [damaged]
