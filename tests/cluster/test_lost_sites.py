"""A site loses power or is lost. What `status` then advises must work."""

import os
import re
import shutil
import subprocess
import time

import harness
import pytest
from harness import Payments, eventually

PAY = "INSERT INTO payments VALUES (%s, 5)"
PAID = "SELECT id FROM payments ORDER BY id"


def await_advice(shard, advice):
    eventually(f"status advises {advice}", lambda: advice in " ".join(shard.status()["problems"]))


def cut_power(machines, keep_off):
    """Gives the machine that does not return."""
    machines.sql(Payments.TABLE)
    machines.sql(PAY, [1])
    machines.run("pause")
    eventually("both standbys save", lambda: len(machines.status()["sync_set"]) == 2)
    gone = keep_off(machines.status())
    machines.power_off("n1", "n2", "n3")
    for node in {"n1", "n2", "n3"} - {gone}:
        machines.start(node, "serve-etcd", "serve")
    eventually("etcd is back", lambda: machines.run("resume", check=False).returncode == 0)
    await_advice(machines, f"`tideline failover --without {gone}`")
    return gone


@pytest.mark.parametrize("remedy", [("failover", "--without"), ("node", "remove")])
def test_a_power_cut_that_takes_the_primarys_machine_loses_nothing(machines, remedy):
    gone = cut_power(machines, lambda status: status["primary"])
    assert f"--without {gone}" in machines.refusal("failover")
    assert "no node n9" in machines.refusal("failover", "--without", "n9")
    machines.run(*remedy, gone)
    machines.sql(PAY, [2], node=machines.primary())
    assert machines.sql(PAID) == [(1,), (2,)]


def test_a_power_cut_that_takes_a_standbys_machine_loses_nothing(machines):
    gone = cut_power(machines, lambda status: status["sync_set"][0])
    machines.run("failover", "--without", gone)
    machines.sql(PAY, [2], node=machines.primary())
    assert machines.sql(PAID) == [(1,), (2,)]


def test_two_lost_holders_still_need_the_loss_accepted(shard):
    shard.run("node", "bar", "n3")
    shard.await_sync_set("n2")
    shard.sql(Payments.TABLE)
    shard.await_archive()
    shard.run("pause")
    shard.kill("n1", "n2")
    shard.await_state("n1", "down")
    shard.await_state("n2", "down")
    for lost in (["n1"], ["n1", "n2"]):
        flags = [word for name in lost for word in ("--without", name)]
        assert "--accept-data-loss" in shard.refusal("failover", "--to", "n3", *flags)
    assert "--accept-data-loss" in shard.refusal("node", "remove", "n1")
    assert "sequences may give" in shard.run("failover", "--accept-data-loss").stderr.lower()
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    assert shard.sql(PAID, node=shard.primary()) == []


def test_a_lost_standby_is_removed_once_a_barred_one_may_take_its_place(shard):
    shard.run("node", "bar", "n3")
    shard.await_sync_set("n2")
    shard.kill("n2")
    await_advice(shard, "tideline node unbar n3")
    shard.run("node", "unbar", "n3")
    shard.run("node", "remove", "n2")
    shard.sql(Payments.TABLE)


def waits_for_a_witness(folder):
    return "to witness" in (folder / "removal.log").read_text().partition("can take over")[2]


@pytest.mark.parametrize("lost", ["primary", "standby"])
def test_only_a_lost_disk_is_excused_as_a_witness(machines, folder, spawn, lost):
    """A node that is merely removed may start again, and would then vouch for the old record."""
    machines.sql(Payments.TABLE)
    machines.await_archive()
    primary = machines.primary()
    saver, spare = sorted({"n1", "n2", "n3"} - {primary})
    machines.processes[spare, "serve"].kill()
    machines.await_sync_set(saver)
    machines.sql(PAY, [1])
    (folder / "repo").rename(folder / "unmounted")
    gone = primary if lost == "primary" else saver
    machines.processes[gone, "serve"].kill()
    machines.start(spare, "serve")
    await_advice(machines, "to witness that another node may save writes")
    removal = spawn("removal", harness.PROGRAM, "node", "remove", gone, *machines.flags)
    eventually("it ends or waits", lambda: removal.poll() is not None or waits_for_a_witness(folder))
    await_advice(machines, f"`tideline failover --without {gone}`")
    machines.run("failover", "--without", gone)
    assert removal.wait(harness.PATIENCE_S) != 0
    machines.sql(PAY, [2], node=machines.primary())
    machines.run("node", "remove", gone)
    assert machines.sql(PAID) == [(1,), (2,)]


def add_a_fourth(machines):
    machines.run("node", "add", machines.place("n4"), "--node-set", f"data_dir={machines.data('n4')}")
    machines.install("n4")
    machines.start("n4", "serve")
    machines.await_state("n4", "standby")


def test_one_of_two_silent_witnesses_is_declared_lost(machines, folder):
    machines.sql(Payments.TABLE)
    add_a_fourth(machines)
    machines.await_archive()
    machines.await_noted_etcd()
    saver, spare, away = sorted({"n1", "n2", "n3", "n4"} - {machines.primary()})
    for name in (spare, away):
        machines.processes[name, "serve"].kill()
    machines.await_sync_set(saver)
    machines.sql(PAY, [1])
    (folder / "repo").rename(folder / "unmounted")
    machines.processes[saver, "serve"].kill()
    machines.start(spare, "serve")
    await_advice(machines, f"the disk of one is lost for good, run `tideline failover --without {saver}`")
    machines.run("failover", "--without", saver)
    machines.sql(PAY, [2], node=machines.primary())
    assert machines.sql(PAID) == [(1,), (2,)]


def test_removing_a_silent_primary_asks_before_it_fails_over(shard):
    shard.run("pause")
    gone = shard.primary()
    shard.kill(gone)
    shard.await_state(gone, "down")
    keyboard, terminal = os.openpty()
    with open(keyboard, "wb", buffering=0) as keys, open(terminal) as screen:

        def answer(word):
            keys.write(word)
            command = [harness.PROGRAM, "node", "remove", gone, *shard.flags]
            return subprocess.call(command, stdin=screen, stderr=screen, timeout=harness.PATIENCE_S)

        assert answer(b"no\n") != 0
        assert not shard.status()["primary"]
        assert answer(b"yes\n") == 0
    assert shard.primary() != gone


def test_the_archives_delay_outlasts_a_failover(shard):
    shard.sql(Payments.TABLE)
    shard.await_archive()
    for name in shard.standbys():
        eventually("it knows of the archive", (shard.dir / name / "archive-begun").exists)
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    shard.sql(PAY, [1])
    paid = time.time()

    def delay():
        return shard.status()["archive_delay_seconds"] or 0

    eventually("the archive is late", lambda: delay() > 3)
    age = time.time() - paid
    gone = shard.primary()
    shard.kill(gone)
    shard.await_state(gone, "down")
    shard.primary()
    assert eventually("a delay", delay) > age


def take_over_far_away(machines, folder):
    """n3 goes on alone, by the manual's steps. Gives the commands' way to it."""
    far = harness.Shard("--config", machines.home / "n3/etc/node.toml")
    await_advice(far, "recover-etcd")
    assert "recover-etcd" in far.refusal("failover", "--accept-data-loss")
    machines.power_off("n3")
    (folder / "far-repo").mkdir()
    settings = machines.home / "n3/etc/shard.toml"
    text = settings.read_text()
    for key, value in {
        "etcd_peers": f'["n3=127.0.0.1:{machines.port("n3") + 4}"]',
        "etcd_endpoints": f'["https://127.0.0.1:{machines.port("n3") + 3}"]',
        "repo": f'"{folder / "far-repo"}"',
    }.items():
        text = re.sub(rf"(?m)^{key} =.*$", f"{key} = {value}", text)
    settings.write_text(text)
    shutil.rmtree(f"{machines.data('n3')}.etcd")
    machines.start("n3", "serve-etcd", "serve")
    await_advice(far, "etcd has no record")
    losses = ("--without", "n1", "--without", "n2", "--without-repository", "--accept-data-loss")
    eventually("n3 answers", lambda: far.run("recover-etcd", *losses, check=False).returncode == 0)
    assert far.primary() == "n3"
    far.run("backup", "init")
    far.await_archive()
    return far


def test_a_region_that_returns_stands_down_once_it_meets_the_one_that_took_over(machines, folder):
    machines.sql(Payments.TABLE)
    machines.await_replay()
    machines.run("node", "bar", "n3")
    machines.await_sync_set(*({"n1", "n2"} - {machines.primary()}))
    machines.power_off("n1", "n2")
    far = take_over_far_away(machines, folder)
    far.sql(PAY, [1])

    machines.power_off("n3")
    for node in ("n1", "n2"):
        machines.start(node, "serve-etcd", "serve")
    eventually(
        "a decision", lambda: machines.status()["primary"] or "or been replaced" in machines.reason("n1")
    )
    assert not machines.status()["primary"]
    machines.run("failover", "--without", "n3")  # By an operator who does not know that n3 took over.
    machines.primary()
    for _ in range(3):  # Its timelines now outnumber those of n3.
        eventually("a switchover", lambda: machines.run("switchover", check=False).returncode == 0)

    machines.start("n3", "serve")
    eventually("home stands down", lambda: all(machines.node(n)["state"] != "primary" for n in ("n1", "n2")))
    machines.start("n3", "serve-etcd")
    await_advice(machines, "went on without n1 and n2")
    assert far.sql(PAID, node=far.primary()) == [(1,)]
    assert machines.status()["primary"] not in ("n1", "n2")
    # It is refused each time. While etcd is slow, the command goes by the record of n3, which has no n1.
    forced = ("failover", "--to", "n1", "--accept-data-loss")
    eventually("n1 itself refuses", lambda: "newer shard record" in machines.refusal(*forced))

    # Home remembers that through a restart, with the far node out of reach again.
    machines.power_off("n1", "n2", "n3")
    for node in ("n1", "n2"):
        machines.start(node, "serve-etcd", "serve")

    def refuses():
        nodes = [machines.node(name) for name in ("n1", "n2")]
        assert all(node["state"] != "primary" for node in nodes)
        return all("newer shard record" in node.get("reason", "") for node in nodes)

    eventually("home refuses to elect", refuses)
