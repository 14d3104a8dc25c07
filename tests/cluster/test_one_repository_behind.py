"""A repository that was away, or an old copy of one, does not pass for the whole story."""

import json
import re
import shutil

import pytest
import s3_stand_in
from harness import STEADY, Payments, Shard, eventually, position, tideline
from test_repository_reports import copy_of_stopped, put_in_place
from test_second_repository import (
    SMALL_LOG,
    await_second,
    complete,
    pay,
    second_of,
    secret,
    write_until_present_log_is_deleted,
)
from test_second_repository_mishaps import restart_with
from test_slots import create_slot, first_transaction

from bench.tools import free_ports


def with_second(new_shard, folder, *settings):
    shard = new_shard().up(standbys=0, settings=[f"second_repo={folder / 'far'}", *settings])
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    await_second(shard)
    return shard


def await_stored_counts(shard):
    """The second write from now holds all that the node knows now."""
    file, seen = shard.dir / "n1/repository-tally", set()
    eventually("it has stored its counts", lambda: seen.add(file.read_bytes()) or len(seen) > 2)


def await_log_in_second(shard):
    goal = shard.saved()
    eventually("the second has the log", lambda: position(second_of(shard)["archived_lsn"]) >= goal)
    return goal


def test_an_old_copy_of_the_second_is_known_after_all_nodes_have_stopped(new_shard, folder):
    shard = with_second(new_shard, folder)
    copy_of_stopped(shard, folder / "far", folder / "old")
    await_stored_counts(shard)
    shard.down()
    put_in_place(folder / "old", folder / "far")
    assert "old copy" in shard.refusal("restore", "--second", "--dry-run")
    shard.run("cluster", "up")
    eventually("the primary refuses it", lambda: "old copy" in str(second_of(shard)["error"]))
    shard.run("backup", "init", "--second")
    await_second(shard)


def test_a_restore_knows_an_old_copy_while_no_node_answers(lone_node, folder):
    copy_of_stopped(lone_node, lone_node.dir / "repo", folder / "old")
    await_stored_counts(lone_node)
    lone_node.down()
    lone_node.run("restore", "--dry-run")
    put_in_place(folder / "old", lone_node.dir / "repo")
    assert "old copy" in lone_node.refusal("restore", "--dry-run")


def test_no_target_is_sought_in_an_old_copy(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=[STEADY])
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    shard.run("restore-point", "before-migration")
    shard.await_archive()
    copy_of_stopped(shard, shard.dir / "repo", folder / "old")
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    shard.run("restore-point", "before-migration")
    stale, target = ("--set", f"repo={folder / 'old'}"), ("--to-name", "before-migration")
    assert "old copy" in shard.refusal("rollback", *target, "--yes", *stale)
    room = ("--port", free_ports(), "--work-dir", folder)
    assert "old copy" in shard.refusal("salvage", "payments", *target, *room, *stale)
    assert "old copy" in shard.refusal("log", *stale)
    tideline("log", "--repo", folder / "old")
    assert shard.sql("SELECT id FROM payments") == [(1,)]


def test_a_node_that_has_yet_to_note_its_repository_knows_an_old_copy(lone_node, folder):
    copy_of_stopped(lone_node, lone_node.dir / "repo", folder / "old")
    await_stored_counts(lone_node)
    lone_node.await_archive()
    lone_node.run("cluster", "stop", "n1")
    (lone_node.dir / "n1/repository-place").unlink(missing_ok=True)  # As 0.5.0 leaves it.
    lone_node.run("cluster", "start", "n1")
    assert "old copy" in lone_node.refusal("log", "--set", f"repo={folder / 'old'}")


def test_commands_do_not_vouch_for_a_place_that_the_nodes_have_left(new_shard, folder):
    shard = with_second(new_shard, folder)
    await_stored_counts(shard)
    shard.run("cluster", "stop", "n1")
    with open(shard.dir / "n1.toml", "a") as config:
        config.write(f'repo = "{folder / "far"}"\nsecond_repo = ""\n')
    shard.run("cluster", "start", "n1")
    tideline("backup", "init", "--config", shard.dir / "n1.toml")
    shard.await_state("n1", "primary")
    shard.run("backup", "create")
    eventually("status says so", lambda: "no longer archives" in str(shard.status()["problems"]))
    assert "old copy" in shard.refusal("backup", "verify", "--work-dir", folder)
    (folder / "link").symlink_to(folder / "far")
    shard.run("backup", "verify", "--work-dir", folder, "--set", f"repo={folder / 'link'}")


def test_two_repositories_with_one_url_keep_their_own_counts(new_shard, folder):
    with s3_stand_in.StandIn() as near, s3_stand_in.StandIn() as far:
        url, key = "s3://bucket/ledger", secret(folder, "secret")
        settings = [f"second_repo={url}"]
        for prefix, service in (("", near), ("second_", far)):
            settings += [f"{prefix}s3_endpoint=http://127.0.0.1:{service.server_port}"]
            settings += [f"{prefix}s3_access_key=writer", f"{prefix}s3_secret_key_file={key}"]
        shard = new_shard().up("--repo", url, standbys=0, settings=settings)
        await_second(shard)
        shard.run("backup", "init")  # The first's count leaps.
        shard.run("backup", "create")
        await_second(shard)
        await_stored_counts(shard)
        for which in ([], ["--second"]):
            shard.run("restore", "--dry-run", *which)
        shard.down()
        access = [f"--set={each}" for each in settings if each.startswith("s3_")]
        assert "may know of later commits" in Shard("--repo", url, *access).refusal("restore", "--dry-run")


def test_a_restore_does_not_end_where_the_other_repository_goes_on(new_shard, folder):
    shard = with_second(new_shard, folder)
    (shard.dir / "repo").rename(folder / "away")
    pay(shard, 1)
    goal = await_log_in_second(shard)
    shard.kill("n1")
    (folder / "away").rename(shard.dir / "repo")
    assert "has the log up to" in shard.refusal("restore", "--dry-run")
    assert "has the log up to" in shard.refusal("restore", "--dry-run", "--timeline", 1)
    assert position(shard.json("restore", "--second", "--dry-run")["target_lsn"]) >= goal


@pytest.mark.parametrize("own_key", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_repository_that_is_named_alone_asks_its_twin(new_shard, folder, own_key, restarts):
    key = secret(folder, "key")
    shard = with_second(new_shard, folder, *([f"second_repo_key_file={key}"] if own_key else []))
    first = shard.dir / "repo"
    if restarts:
        shard.down()
    first.rename(folder / "away")
    if restarts:
        shard.run("cluster", "up")
    pay(shard, 1)
    goal = await_log_in_second(shard)
    shard.down()
    (folder / "away").rename(first)
    refused = tideline("restore", "--repo", first, "--dry-run", check=False)
    assert refused.returncode != 0
    assert f"{folder / 'far'} has " in refused.stderr
    with pytest.raises(AssertionError, match="far has "):
        new_shard("copy").up("--from-repo", first, standbys=0)

    def plan(*words):
        return json.loads(tideline("restore", "--dry-run", "--json", "--repo", *words).stdout)

    assert position(plan(folder / "far", *(["--key-file", key] if own_key else []))["target_lsn"]) >= goal
    plan(first, *re.search(r"--to-lsn .*", refused.stderr)[0].split())
    shutil.rmtree(folder / "far")
    assert "--without-other-repository" in Shard("--repo", first).refusal("restore", "--dry-run")
    assert "may know of later commits" in str(plan(first, "--without-other-repository")["warnings"])
    new_shard("lagging").up("--from-repo", first, "--without-other-repository", standbys=0)


@pytest.mark.parametrize("is_moved", [False, True])
def test_a_lagging_second_is_known_by_a_name_and_at_another_path(new_shard, folder, is_moved):
    shard = with_second(new_shard, folder)
    shard.run("restore-point", "eod")
    await_second(shard)
    (folder / "far").rename(folder / "away")
    pay(shard, 1)
    shard.run("restore-point", "eod")
    shard.down()
    if is_moved:
        moved = f"second_repo={folder / 'away'}"
        assert "has the log up to" in shard.refusal("restore", "--second", "--dry-run", "--set", moved)
    else:
        (folder / "away").rename(folder / "far")
        assert "was used again" in shard.refusal("restore", "--second", "--dry-run", "--to-name", "eod")


def test_a_restore_from_the_second_needs_only_the_key_that_it_is_given(new_shard, folder):
    key = secret(folder, "key")
    shard = with_second(new_shard, folder, f"second_repo_key_file={key}")
    shard.down()
    shard.run("restore", "--second", "--key-file", key.rename(folder / "spare"), "--into", folder / "data")


@pytest.mark.parametrize("second_is_away", [False, True])
def test_the_second_does_not_restore_what_a_rollback_has_just_given_up(new_shard, folder, second_is_away):
    shard = with_second(new_shard, folder)
    good = shard.json("restore-point", "good")["lsn"]
    pay(shard, 1)
    await_second(shard)
    shard.run("cluster", "stop", "n1")
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    if second_is_away:
        (folder / "far").rename(folder / "away")
    shard.run("rollback", "n1", "--yes")
    if second_is_away:
        (folder / "away").rename(folder / "far")
        assert "has given up its log" in shard.refusal("restore", "--second", "--dry-run")
    else:
        assert shard.json("restore", "--second", "--dry-run")["target_lsn"] == good
    given_up = shard.json("restore", "--second", "--dry-run", "--timeline", 1)
    assert position(given_up["target_lsn"]) > position(good)


def test_etcd_alone_shows_that_a_repository_has_missed_a_rollback(new_shard, folder):
    shard = with_second(new_shard, folder)
    good = shard.json("restore-point", "good")["lsn"]
    pay(shard, 1)
    await_second(shard)
    shard.run("cluster", "stop", "n1")
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    (folder / "far").rename(folder / "away")
    shard.run("rollback", "n1", "--yes")
    (folder / "away").rename(folder / "far")
    assert shard.json("restore", "--dry-run")["target_lsn"] == good
    for lost in ("n1", "repo"):
        shutil.rmtree(shard.dir / lost)
    restore = ("restore", "--second", "--dry-run", "--without-other-repository")
    assert "was rolled back" in shard.refusal(*restore)
    assert shard.json(*restore, "--to-name", "good")["target_lsn"] == good
    assert position(shard.json(*restore, "--timeline", 1)["target_lsn"]) > position(good)


def test_scheduled_verification_finds_damage_in_the_second(new_shard, folder):
    shard = with_second(new_shard, folder, f"verify_dir={folder}")
    piece = next(folder.glob("far/backups/*/pages/*"))
    contents = bytearray(piece.read_bytes())
    contents[len(contents) // 2] ^= 1
    piece.write_bytes(contents)
    shard.run("settings", "set", "verify_interval=1s")
    eventually("status names it", lambda: piece.name in str(second_of(shard)["error"]))


def test_the_schedule_goes_on_in_the_second_while_the_first_is_away(new_shard, folder):
    shard = with_second(new_shard, folder, "backup_keep=0")
    shard.run("settings", "set", "backup_at=00:00", "backup_interval=2s")
    (shard.dir / "repo").rename(folder / "away")
    pay(shard, 1)

    def only_in_second():
        return set(complete(shard, "--second")) - {each.name for each in folder.glob("away/backups/*")}

    taken = min(eventually("a backup is taken", only_in_second))
    pay(shard, 2)  # A later backup of the same state would make the copy needless.
    (folder / "away").rename(shard.dir / "repo")
    eventually("the first gets it too", lambda: taken in complete(shard))
    shard.run("restore", "--second", "--backup", taken, "--into", folder / "restored")


def test_a_backup_by_hand_goes_to_the_second_while_the_first_stays_away(new_shard, folder):
    shard = with_second(new_shard, folder, "backup_interval=2s")
    (shard.dir / "repo").rename(folder / "away")
    pay(shard, 1)
    taken = shard.json("backup", "create")["id"]
    alone = ("--second", "--without-other-repository")
    shard.run("restore", *alone, "--backup", taken, "--into", folder / "restored")
    (folder / "away").rename(shard.dir / "repo")
    eventually("the first gets it too", lambda: taken in complete(shard))


def test_the_archives_delay_outlasts_a_restart_while_the_repository_is_away(new_shard, folder):
    shard = new_shard().up(standbys=1, settings=[*SMALL_LOG, STEADY])
    write_until_present_log_is_deleted(shard)
    (shard.dir / "repo").rename(folder / "away")
    shard.sql(Payments.TABLE)

    def delay():
        node = shard.node(shard.primary())
        return node.get("archive_error") and node["archive_delay_seconds"]

    eventually("the archive is late", lambda: (delay() or 0) > 5)
    shard.run("cluster", "stop", "n2")
    shard.kill("n1")
    shard.run("cluster", "up")
    assert eventually("the primary knows that archiving fails", delay) > 5


def test_a_second_that_is_added_gets_the_log_of_a_slot_that_is_behind_every_backup(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=SMALL_LOG)
    shard.sql(Payments.TABLE)
    shard.sql("CREATE PUBLICATION feed FOR TABLE payments")
    shard.run("backup", "create")
    create_slot(shard)
    pay(shard, 1)
    write_until_present_log_is_deleted(shard)
    expire = ("backup", "expire", "--keep", 1, "--grace", "0s")
    shard.run("backup", "create")
    shard.run(*expire)
    node = restart_with(shard, second_repo=folder / "far")
    await_second(node)
    eventually("the second expires", lambda: node.run(*expire, "--second", check=False).returncode == 0)

    config = shard.dir / "n1.toml"
    config.write_text(config.read_text().replace("second_repo = ", "repo = "))
    node = restart_with(shard)
    node.run("backup", "init")
    node.await_archive()
    assert first_transaction(node.conninfo())


def test_log_knows_a_place_that_a_stopped_shard_has_left(lone_node, folder):
    copy_of_stopped(lone_node, lone_node.dir / "repo", folder / "old")
    await_stored_counts(lone_node)
    lone_node.down()
    done = lone_node.run("log", "--set", f"repo={folder / 'old'}", check=False)
    assert "old copy" in done.stderr


def test_an_operators_settings_need_a_node_or_etcd_to_vouch_for_the_place(lone_node, folder):
    copy_of_stopped(lone_node, lone_node.dir / "repo", folder / "old")
    lone_node.await_archive()
    operator = Shard("--config", lone_node.dir / "shard.toml")
    lone_node.run("cluster", "stop", "n1")
    operator.run("restore", "--dry-run")
    assert "name it with --repo" in operator.refusal("log", "--set", f"repo={folder / 'old'}")
    lone_node.down()
    for words in (["log"], ["restore", "--dry-run"]):
        assert "name it with --repo" in operator.refusal(*words)
        operator.run(*words, "--repo", lone_node.dir / "repo")
    shutil.rmtree(lone_node.dir / "n1")
    Shard("--config", lone_node.dir / "n1.toml").run("restore", "--into", folder / "data")
