"""During an upgrade, the last release heeds the damage that this one has found."""

from harness import Payments, running_release
from test_second_repository import complete, secret


def back_up(shard):
    """Some chunks of log after the last backup."""
    for _ in range(2):
        shard.sql("INSERT INTO payments SELECT count(*), 1 FROM payments")
        shard.await_archive()
    return shard.json("backup", "create")["id"]


def test_the_last_release_heeds_damage_found_in_an_encrypted_repository(new_shard, folder):
    key = secret(folder, "key")
    with running_release("0.5.0"):
        shard = new_shard().up(standbys=0, settings=[f"repo_key_file={key}"])
        shard.sql(Payments.TABLE)
        sound, damaged = back_up(shard), back_up(shard)
    piece = next(shard.dir.glob(f"repo/backups/{damaged}/pages/*"))
    contents = bytearray(piece.read_bytes())
    contents[len(contents) // 2] ^= 1
    piece.unlink()
    piece.write_bytes(contents)
    assert "is damaged" in shard.refusal("backup", "verify", "--work-dir", folder)
    with running_release("0.5.0"):
        shard.run("backup", "expire", "--keep", 1, "--grace", "0s", check=False)
    assert sound in complete(shard)
