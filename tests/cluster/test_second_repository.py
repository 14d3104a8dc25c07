"""A second repository restores alone, and each of the two fills the other in."""

import os
import shutil

import pytest
import s3_stand_in
from harness import Payments, Shard, eventually, position, tideline
from test_losses import empty_etcd

SMALL_LOG = ["redo_distance=1MiB", "redo_time=200ms", "archive_interval=100ms"]
COUNT = "SELECT count(*) FROM payments"


def secret(folder, name):
    (folder / name).touch(0o600)
    (folder / name).write_text(os.urandom(32).hex())
    return folder / name


def second_of(shard):
    return eventually("the primary answers", lambda: shard.status()["second_repo"])


def complete(shard, *flags):
    return [each["id"] for each in shard.json("backup", "list", *flags) if each["state"] == "complete"]


def await_second(shard):
    goal = shard.saved()
    eventually("the second has the log", lambda: position(second_of(shard)["archived_lsn"]) >= goal)
    eventually("and the backups", lambda: set(complete(shard)) <= set(complete(shard, "--second")))


def pay(shard, *ids):
    for each in ids:
        shard.sql("INSERT INTO payments VALUES (%s, 1)", (each,))


def write_until_present_log_is_deleted(shard):
    shard.sql("CREATE TABLE receipts (body bytea)")
    present = shard.saved()

    def deleted():
        shard.sql("INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 300)")
        log = shard.node("n1").get("log")
        return log and position(log["start_lsn"]) > present

    eventually("the node has deleted that log", deleted)


def restored(new_shard, name, *words, standbys=0):
    copy = new_shard(name)
    copy.up("--from-repo", *words, standbys=standbys)
    return copy


@pytest.mark.parametrize("way", [[], ["--on-demand"]])
def test_the_second_alone_rebuilds_the_shard(new_shard, folder, way):
    shard, key = new_shard(), secret(folder, "second-key")
    settings = [f"second_repo={folder / 'far'}", f"second_repo_key_file={key}", "second_repo_compression=0"]
    shard.up(settings=[*settings, f"repo_key_file={secret(folder, 'first-key')}", "failover_timeout=10s"])
    shard.sql(Payments.TABLE)
    pay(shard, 1, 2)
    shard.run("settings", "set", "backup_at=02:30", "backup_keep_monthly=84", "max_connections=77")
    eventually("a scheduled backup", lambda: complete(shard))
    pay(shard, 3)
    shard.run("backup", "create", "--incremental")
    pay(shard, 4)
    await_second(shard)
    eventually("a standby does the work", lambda: second_of(shard)["archiver"] in shard.standbys())
    newest = max(os.listdir(shard.dir / "repo/settings"))
    eventually("the second has the settings", (folder / "far/settings" / newest).exists)
    shard.run("backup", "verify", "--second", "--work-dir", folder)
    shard.down()
    shutil.rmtree(shard.dir / "repo")

    wrong = tideline(
        "backup", "list", "--repo", folder / "far", "--key-file", folder / "first-key", check=False
    )
    assert "wrong key" in wrong.stderr
    alone = (folder / "far", "--without-other-repository")
    said = tideline("restore", "--repo", *alone, "--key-file", key, "--into", folder / "data").stderr
    assert "max_connections=77" in said
    copy = restored(new_shard, "copy", *alone, "--set", f"repo_key_file={key}", *way, standbys=1)
    assert copy.sql(COUNT) == [(4,)]
    eventually("the new shard follows the schedule", lambda: complete(copy))


@pytest.mark.parametrize("away", ["first", "second"])
def test_nodes_delete_log_that_one_holds_and_the_other_gets_it_later(new_shard, folder, away):
    shard = new_shard()
    shard.up(standbys=0, settings=[f"second_repo={folder / 'far'}", *SMALL_LOG])
    place, other = (shard.dir / "repo", ["--second"]) if away == "first" else (folder / "far", [])
    shard.sql(Payments.TABLE)
    old = shard.json("backup", "create")["id"]
    await_second(shard)
    eventually("each has a pin", lambda: shard.json("backup", "list", "--second")[0].get("pins"))

    place.rename(folder / "unmounted")
    pay(shard, 1)
    write_until_present_log_is_deleted(shard)
    if away == "second":
        shard.run("backup", "create")
        eventually("status says so", lambda: "second repository" in str(shard.status()["problems"]))
    assert not shard.json("backup", "expire", "--keep", 1, *other)["removed"]
    assert not place.exists()
    pay(shard, 2)

    (folder / "unmounted").rename(place)
    shard.await_archive()
    await_second(shard)
    assert restored(new_shard, "copy", place, "--backup", old).sql(COUNT) == [(2,)]
    if away == "second":
        eventually("expiry goes on", lambda: shard.json("backup", "expire", "--keep", 1)["removed"])


def lose_a_payment_but_for_the_second(new_shard, folder):
    shard = new_shard().up(settings=[f"second_repo={folder / 'far'}"])
    shard.sql(Payments.TABLE)
    shard.await_replay()
    shard.await_archive()
    await_second(shard)
    behind = max({"n2", "n3"} - {shard.primary()})
    shard.kill(behind)
    eventually("it is out of the sync set", lambda: behind not in shard.status()["sync_set"])
    (shard.dir / "repo").rename(folder / "unmounted")
    pay(shard, 1)
    goal = shard.saved()
    eventually("the second has the log", lambda: position(second_of(shard)["archived_lsn"]) >= goal)
    others = {"n1", "n2", "n3"} - {behind}
    shard.kill(*others)
    (folder / "unmounted").rename(shard.dir / "repo")
    shard.run("cluster", "start", behind)
    shard.await_state(behind, "catching_up")
    return shard, behind, others


@pytest.mark.parametrize("second_returns", [True, False])
def test_a_forced_failover_takes_what_only_the_second_has(new_shard, folder, second_returns):
    shard, behind, others = lose_a_payment_but_for_the_second(new_shard, folder)
    (folder / "far").rename(folder / "unmounted")
    refused = shard.run("failover", "--accept-data-loss", check=False)
    assert refused.returncode != 0
    assert "pass --without-second-repository" in refused.stderr
    if second_returns:
        (folder / "unmounted").rename(folder / "far")
    shard.run("failover", "--accept-data-loss", *([] if second_returns else ["--without-second-repository"]))
    for name in others:
        shard.run("node", "remove", name, "--accept-one-copy")
    assert shard.primary() == behind
    assert shard.sql(COUNT) == [(int(second_returns),)]


def test_recovering_etcd_takes_what_only_the_second_has(new_shard, folder):
    shard, behind, others = lose_a_payment_but_for_the_second(new_shard, folder)
    empty_etcd(shard)
    shard.await_etcd()
    shard.run("recover-etcd", "--without", min(others), "--without", max(others), "--accept-data-loss")
    assert shard.primary() == behind
    assert shard.sql(COUNT) == [(1,)]


def test_a_new_key_and_place_leave_no_moment_out(new_shard, folder):
    shard, keys = new_shard(), {name: secret(folder, name + "-key") for name in ("old", "new")}
    shard.up("--repo", folder / "old", standbys=0, settings=[f"repo_key_file={keys['old']}", *SMALL_LOG])
    config = shard.dir / "n1.toml"
    original, moments = config.read_text(), []

    def pay_and_note():
        pay(shard, len(moments))
        moments.append(eventually("it answers", lambda: shard.status()["saved_lsn"]))

    def restart_with(**places):
        shard.run("cluster", "stop", "n1")
        lines = [
            f'{key} = "{folder / name}"\n{key}_key_file = "{keys[name]}"\n' for key, name in places.items()
        ]
        config.write_text(original + "".join(lines))
        shard.run("cluster", "start", "n1")
        if places["repo"] == "new":
            tideline("backup", "init", "--config", config)
        shard.await_state("n1", "primary")
        pay_and_note()

    shard.sql(Payments.TABLE)
    kept = shard.json("backup", "create")["id"]
    shard.run("backup", "keep", kept)

    def log_has_expired():
        shard.sql("CREATE TABLE passing (id int); DROP TABLE passing")
        shard.run("backup", "create")
        return shard.json("backup", "expire", "--keep", 1)["kept"][0]["outlives_log"]

    for _ in range(3):
        eventually("the kept backup outlives the log", log_has_expired)
    pay_and_note()
    write_until_present_log_is_deleted(shard)
    pay_and_note()
    restart_with(repo="old", second_repo="new")
    node = Shard("--config", config)
    await_second(node)
    pay_and_note()
    restart_with(repo="new", second_repo="old")
    node.await_archive()
    restart_with(repo="new")
    node.await_archive()
    shutil.rmtree(folder / "old")

    for pin in node.status()["pins"]:
        assert pin["id"] in str(node.status()["problems"])
        node.run("backup", "unpin", pin["id"])
    for count, target in enumerate([("--backup", kept)] + [("--to-lsn", moment) for moment in moments]):
        (folder / "check.sql").write_text(f"SELECT count(*) = {count} FROM payments")
        node.run("backup", "verify", *target, "--sql", folder / "check.sql", "--work-dir", folder)


def test_the_key_of_the_second_need_not_delete(new_shard, folder):
    with s3_stand_in.StandIn() as bucket:
        bucket.may_delete = False
        shard = new_shard()
        settings = [
            "second_repo=s3://far/ledger",
            f"second_s3_endpoint=http://127.0.0.1:{bucket.server_port}",
        ]
        settings += ["second_s3_access_key=writer", f"second_s3_secret_key_file={secret(folder, 'secret')}"]
        shard.up(standbys=0, settings=[*settings, "second_backup_keep=0", *SMALL_LOG])
        shard.sql(Payments.TABLE)
        for each in range(3):
            pay(shard, each)
            shard.run("backup", "create")
        await_second(shard)
        eventually("all is well", lambda: not second_of(shard)["error"])
        shard.run("backup", "verify", "--second", "--work-dir", folder)

        bucket.may_delete = True  # As for its owner's key. The pins that could not be removed hold nothing.

        def expired():
            shard.run("backup", "expire", "--second", "--keep", 1, check=False)
            return len(complete(shard, "--second")) == 1

        for key in [key for key in list(bucket.objects) if "/readers/" in key]:
            del bucket.objects[key]  # They would lapse after 15 minutes.
        eventually("it expires", expired)
        shard.down()
