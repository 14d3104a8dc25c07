"""Pins and marks hold what they should, and no more."""

from harness import Payments, Shard, eventually, position

EXPIRE = ("backup", "expire", "--keep", 1, "--grace", "0s")


def ledger(new_shard, *settings):
    shard = new_shard().up(standbys=0, settings=settings)
    shard.sql(Payments.TABLE)
    return shard


def back_up(shard):
    """Some chunks of log after the last backup."""
    for _ in range(2):
        shard.sql("INSERT INTO payments SELECT count(*), 1 FROM payments")
        shard.await_archive()
    return shard.json("backup", "create")["id"]


def restart_with_second(shard, place):
    shard.run("cluster", "stop", "n1")
    with open(shard.dir / "n1.toml", "a") as config:
        config.write(f'second_repo = "{place}"\n')
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "primary")
    return Shard("--config", shard.dir / "n1.toml")


def complete(shard):
    return [backup["id"] for backup in shard.json("backup", "list") if backup["state"] == "complete"]


def pinned(shard, *flags):
    return [backup["id"] for backup in shard.json("backup", "list", *flags) if backup.get("pins")]


def await_pin(shard, backup, *flags):
    eventually("the pin holds only that backup", lambda: pinned(shard, *flags) == [backup])


def unpin(shard):
    shard.run("backup", "unpin", shard.json("backup", "list")[-1]["pins"][0])


def test_unpin_frees_the_first_while_a_new_second_is_away(new_shard, folder):
    shard = ledger(new_shard, f"second_repo={folder / 'far'}")
    await_pin(shard, back_up(shard))
    (folder / "no-folder").touch()
    node = restart_with_second(shard, folder / "no-folder/new")
    newest = back_up(node)
    unpin(node)
    node.run(*EXPIRE)
    assert complete(node) == [newest]


def test_a_mended_second_passes_verification(new_shard, folder):
    shard = ledger(new_shard, "redo_distance=1MiB", "redo_time=200ms")
    shard.sql("CREATE TABLE receipts (body bytea)")

    def has_deleted_log():
        shard.sql("INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 300)")
        log = shard.node("n1").get("log")
        return log and position(log["start_lsn"]) > 0

    eventually("the node deletes its first log", has_deleted_log)
    back_up(shard)
    shard.run(*EXPIRE)
    lost = shard.saved()
    back_up(shard)
    node = restart_with_second(shard, folder / "far")
    await_pin(node, back_up(node), "--second")
    verify = ("backup", "verify", "--second", "--work-dir", folder)
    node.run(*verify)

    def chunks():
        every = folder.glob("far/log/*/*/*")
        return [chunk for chunk in every if int(chunk.name[:16], 16) <= lost < int(chunk.name[17:33], 16)]

    chunks()[0].unlink()
    eventually("that log is copied again", chunks)
    eventually("it passes", lambda: node.run(*verify, check=False).returncode == 0)


def test_a_backup_that_0_5_0_expired_stays_gone(sample, new_shard):
    def recipe(shard):
        shard.sql(Payments.TABLE)
        kept = back_up(shard)
        shard.run("backup", "keep", kept)
        newest = back_up(shard)
        shard.run(*EXPIRE)
        shard.run("backup", "keep", kept, "--release")
        reader = new_shard("reader").up("--from-repo", shard.dir / "repo", "--read-only", standbys=0)
        eventually("it has its lease", lambda: list(shard.dir.glob("repo/readers/*")))
        shard.run(*EXPIRE)
        reader.down()
        assert complete(shard) == [newest]
        return newest

    old = sample("0.5.0", recipe)
    assert complete(old.install()) == [old.noted]
