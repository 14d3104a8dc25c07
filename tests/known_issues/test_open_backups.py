"""Open bugs of kept backups, pins and the second repository."""

import harness
from harness import Payments, Shard, eventually, position
from known_issues import known_issue, shows_the_bug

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


@known_issue("a kept backup whose whole folder the second has lost passes for cold, and is not copied again")
def test_the_second_gets_a_lost_kept_backup_again_or_says_so(new_shard, folder):
    shard = ledger(new_shard, f"second_repo={folder / 'far'}")
    kept = back_up(shard)
    shard.run("backup", "keep", kept)
    await_pin(shard, back_up(shard), "--second")
    eventually("its log expires", lambda: shard.run(*EXPIRE, "--second", check=False).returncode == 0)
    (folder / "far/backups" / kept).rename(folder / "lost")
    await_pin(shard, back_up(shard))

    def is_mended_or_named():
        plan = shard.run("restore", "--second", "--backup", kept, "--dry-run", check=False)
        return plan.returncode == 0 or kept in str(shard.status()["problems"])

    with shows_the_bug():
        eventually("it is copied again, or status names it", is_mended_or_named, 5)


@known_issue("a released pin for a former second holds everything, and cannot be released again")
def test_unpin_frees_the_first_while_a_new_second_is_away(new_shard, folder):
    shard = ledger(new_shard, f"second_repo={folder / 'far'}")
    await_pin(shard, back_up(shard))
    (folder / "no-folder").touch()
    node = restart_with_second(shard, folder / "no-folder/new")
    newest = back_up(node)
    unpin(node)
    node.run(*EXPIRE)
    with shows_the_bug():
        assert complete(node) == [newest]


@known_issue("a second that was added later reports a gap for log that it never had, once it is mended")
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
    with shows_the_bug():
        eventually("it passes", lambda: node.run(*verify, check=False).returncode == 0, 5)


@known_issue("a released pin returns only with the next backup, or after ten minutes")
def test_a_released_pin_returns_once_the_second_has_caught_up(new_shard, folder):
    shard = ledger(new_shard, f"second_repo={folder / 'far'}")
    backup = back_up(shard)
    await_pin(shard, backup)
    await_pin(shard, backup, "--second")
    pulses = set()

    def has_rested():
        pulses.add(max(folder.glob("far/pulse*/*"), default=None))
        return len(pulses) > 6

    eventually("the copier has had time to find nothing left to do", has_rested)
    (folder / "far").rename(folder / "away")
    unpin(shard)
    shard.run("restore-point", "missed")
    (folder / "away").rename(folder / "far")
    goal = shard.saved()

    def has_caught_up():
        second = shard.status()["second_repo"]
        return second and position(second["archived_lsn"]) >= goal

    eventually("the second has the log", has_caught_up)
    with shows_the_bug():
        eventually("the pin returns", lambda: pinned(shard), 5)


@known_issue("a kept backup that 0.5.0 expired beside a restore is listed again, as cold")
def test_a_backup_that_the_last_release_expired_stays_gone(new_shard):
    with harness.running_release("0.5.0"):
        shard = ledger(new_shard)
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
    with shows_the_bug():
        assert complete(shard) == [newest]


@known_issue("0.5.0 says that it has released a backup that 0.6.0 keeps, but that stays kept")
def test_the_last_release_releases_a_kept_backup_or_refuses(lone_node):
    kept = lone_node.json("backup", "create")["id"]
    lone_node.run("backup", "keep", kept)
    with harness.running_release("0.5.0"):
        release = lone_node.run("backup", "keep", kept, "--release", check=False)
    with shows_the_bug():
        assert release.returncode != 0 or "kept by hand" not in lone_node.run("backup", "list").stdout
