"""etcd goes back in time, by a lost disk or a snapshot, while all who know better are down."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time

import harness
import psycopg
import pytest
from harness import Payments, eventually, sql, tideline
from real_shard import Machines
from unarchived_writes import crash

from bench.tools import SCRATCH

PAID = "SELECT * FROM payments"


def leader_or_reason(shard, name, *words):
    """Waits until a node leads, which it gives, or until `name` says that it waits, in one of `words`."""
    eventually(
        "a decision", lambda: shard.status()["primary"] or any(each in shard.reason(name) for each in words)
    )
    return shard.status()["primary"]


def recover_if_need_be(shard, repository="there"):
    """A node that was killed before it had kept its copy of the record has only its log to show."""
    words = ["recover-etcd", *(["--without-repository"] if repository == "away" else [])]
    eventually(
        "a current record",
        lambda: shard.status()["primary"] or shard.run(*words, check=False).returncode == 0,
    )


def start_patient_machines(folder, spawn, failover_timeout):
    machines = Machines(folder, spawn, "ledger", [f"failover_timeout={failover_timeout}"])
    tideline(*machines.init, "--repo", folder / "repo")
    for node in ("n1", "n2", "n3"):
        machines.install(node)
    machines.start_all()
    return machines


def freeze(process):
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)


def copy_machine(machines, node, target):
    processes = [process for (name, _), process in machines.processes.items() if name == node]
    for process in processes:
        freeze(process)
    shutil.copytree(machines.home / node, target)
    for process in processes:
        process.send_signal(signal.SIGCONT)


def snapshot_etcd(shard):
    """Returns once the primary has seen that etcd kept the record through that restart."""
    primary, status = shard.primary(), shard.status()
    log = shard.dir / f"{primary}.log"

    def is_settled():
        """Else the primary stores one more record, from which the standbys know that the snapshot is old."""
        record = json.loads((shard.dir / primary / "shard.json").read_text())["record"]
        names_all = len(record["incarnations"]) == len(status["nodes"])
        return record.get("confirmed") and names_all and record["sync_set"] == status["sync_set"]

    eventually("the record names every member's process", is_settled)
    shard.run("cluster", "stop", "etcd")
    shutil.copytree(shard.dir / "etcd", shard.dir / "snapshot")
    before = log.read_text().count("etcd.noted")
    shard.run("cluster", "start", "etcd")
    eventually("etcd is noted", lambda: log.read_text().count("etcd.noted") > before)


def pay_with_n3_after_a_copy_of_n1(folder, machines):
    """Leaves all machines off, and n1's destroyed. Only n3 has the payment."""
    machines.sql(Payments.TABLE)
    machines.await_archive()
    machines.await_sync_set("n2", "n3")
    machines.power_off("n3")
    machines.await_sync_set("n2")
    machines.power_off("n2")
    copy_machine(machines, "n1", folder / "older")
    machines.start("n3", "serve-etcd", "serve")
    machines.await_sync_set("n3")
    machines.await_state("n1", "primary")
    (folder / "repo").rename(folder / "unmounted")
    machines.sql("INSERT INTO payments VALUES (1, 5)", node="n1")
    machines.power_off("n3")
    machines.destroy("n1")
    (folder / "unmounted").rename(folder / "repo")


@pytest.mark.parametrize("disk", ["empty", "older"])
def test_one_lost_disk_does_not_take_the_shards_own_etcd_back(folder, machines, disk):
    pay_with_n3_after_a_copy_of_n1(folder, machines)

    machines.install("n1") if disk == "empty" else (folder / "older").rename(machines.home / "n1")
    machines.start("n1", "serve-etcd", "serve")
    etcd_log = folder / "ledger-n1-serve-etcd.log"
    if disk == "empty":
        eventually("n1's etcd waits", lambda: "waits to hear from another" in etcd_log.read_text(), 20)
    machines.start("n2", "serve-etcd", "serve")
    if disk == "empty":
        eventually("n1's etcd knows why", lambda: "has lost its data" in etcd_log.read_text())
    else:
        assert not leader_or_reason(machines, "n2", "waiting for n3", "Bring back n3")

    machines.start("n3", "serve")
    if disk == "empty":
        machines.start("n3", "serve-etcd")
    else:
        recover_if_need_be(machines)
    machines.primary()
    assert machines.sql(PAID) == [(1, 5)]


def test_commands_do_not_make_an_old_record_look_current(folder, machines):
    machines.run("pause")
    pay_with_n3_after_a_copy_of_n1(folder, machines)
    (folder / "older").rename(machines.home / "n1")
    for node in ("n1", "n2"):
        machines.start(node, "serve-etcd", "serve")
    for command in ("resume", "pause") * 3 + ("resume",):
        eventually(command, lambda command=command: machines.run(command, check=False).returncode == 0)
    machines.refusal("failover", "--to", "n2")
    assert not machines.status()["primary"]
    machines.start("n3", "serve")
    recover_if_need_be(machines)
    machines.primary()
    assert machines.sql(PAID) == [(1, 5)]


def test_an_older_disk_passes_over_no_write_that_the_repository_missed(folder, machines):
    machines.sql(Payments.TABLE)
    machines.await_archive()
    machines.await_sync_set("n2", "n3")
    machines.power_off("n3")
    machines.await_sync_set("n2")
    conninfo = machines.conninfo("n1")
    machines.processes["n2", "serve"].send_signal(signal.SIGSTOP)
    frozen_at = time.monotonic()
    machines.processes["n2", "serve-etcd"].kill()
    copy_machine(machines, "n1", folder / "older")
    machines.start("n3", "serve-etcd", "serve")
    machines.await_sync_set("n3")
    machines.await_state("n1", "primary")
    (folder / "repo").rename(folder / "unmounted")
    fill = "INSERT INTO payments SELECT n, 1 FROM generate_series(2, 300000) n"  # Past n2's socket buffers.
    sql(conninfo, f"{fill}; INSERT INTO payments VALUES (1, 5)")
    eventually("n2 has missed a while", lambda: time.monotonic() > frozen_at + 6)
    machines.power_off("n3")
    machines.destroy("n1")
    (folder / "unmounted").rename(folder / "repo")
    (folder / "older").rename(machines.home / "n1")
    machines.start("n1", "serve-etcd", "serve")
    machines.start("n2", "serve-etcd")
    machines.processes["n2", "serve"].send_signal(signal.SIGCONT)
    assert not leader_or_reason(machines, "n2", "waiting for n3, since", "Bring back n3")


@pytest.mark.parametrize("goes", ["n1", "n2"])
def test_a_returning_node_saves_writes_once_a_third_witness_knows(folder, machines, goes):
    machines.sql(Payments.TABLE)
    machines.await_archive()
    machines.await_sync_set("n2", "n3")
    machines.processes["n3", "serve"].kill()
    machines.await_sync_set("n2")
    (folder / "repo").rename(folder / "unmounted")
    machines.processes[goes, "serve"].kill()
    machines.start("n3", "serve")
    eventually("status says why", lambda: "or for the repository" in machines.run("status").stdout)
    assert machines.status()["sync_set"] == ["n2"]
    (folder / "unmounted").rename(folder / "repo")
    eventually("n3 saves", lambda: "n3" in (machines.status()["primary"], *machines.status()["sync_set"]))
    machines.primary(other_than=goes)
    machines.sql("INSERT INTO payments VALUES (1, 5)")


def pay_past_a_frozen_n1(machines):
    freeze(machines.processes["n1", "serve"])
    frozen_at = time.monotonic()
    machines.processes["n1", "serve-etcd"].kill()
    machines.sql("INSERT INTO payments VALUES (1, 5)", node=machines.primary(other_than="n1"))
    eventually("n1 has missed a while", lambda: time.monotonic() > frozen_at + 6)


def depose_n1_and_lose_n2(folder, machines, archived, silence_n3s_etcd):
    """Leaves n1's node frozen, n2's down on an older disk, and n3's down with the only copy of a payment."""
    machines.sql(Payments.TABLE)
    machines.await_archive()
    machines.await_sync_set("n2", "n3")
    machines.await_replay()
    copy_machine(machines, "n2", folder / "older")
    machines.await_sync_set("n2", "n3")
    if not archived:
        (folder / "repo").rename(folder / "unmounted")
    pay_past_a_frozen_n1(machines)
    if archived:
        machines.await_archive()
    machines.processes["n3", "serve"].kill()
    silence_n3s_etcd(machines.processes["n3", "serve-etcd"])
    machines.destroy("n2")
    (folder / "older").rename(machines.home / "n2")
    if not archived:
        (folder / "unmounted").rename(folder / "repo")
    machines.start("n1", "serve-etcd")
    machines.start("n2", "serve-etcd")


def wake_n1_and_n2(machines):
    machines.start("n2", "serve")
    machines.processes["n1", "serve"].send_signal(signal.SIGCONT)


def doubts_etcd(machines):
    return re.search("gone back|went back", machines.run("status").stdout)


@pytest.mark.parametrize("archived", [True, False])
def test_a_deposed_primary_hands_nothing_over_to_a_machine_on_an_older_disk(folder, machines, archived):
    depose_n1_and_lose_n2(folder, machines, archived, silence_n3s_etcd=subprocess.Popen.kill)
    wake_n1_and_n2(machines)
    eventually("status says why commits wait", lambda: doubts_etcd(machines))
    machines.refusal("failover", "--to", "n2")
    machines.refusal("switchover", "--to", "n2")


def test_a_standby_on_an_older_disk_shows_nothing_from_a_deposed_primary(folder, machines):
    depose_n1_and_lose_n2(folder, machines, archived=True, silence_n3s_etcd=subprocess.Popen.kill)
    wake_n1_and_n2(machines)
    eventually("a decision", lambda: "n2" in machines.standbys() or "still leads" in machines.reason("n2"))
    eventually("status says why commits wait", lambda: doubts_etcd(machines))
    assert "n2" not in machines.standbys()


def test_a_standbys_last_answer_before_a_gap_does_not_mend_the_primarys_watch(folder, spawn):
    """For all that n1 hears, n2 has led meanwhile, and n3 is on an older disk."""
    machines = start_patient_machines(folder, spawn, "20s")
    machines.await_sync_set("n2", "n3")
    freeze(machines.processes["n2", "serve"])
    time.sleep(0.5)  # For n1 to read what n2 has sent.
    freeze(machines.processes["n1", "serve"])
    frozen_at = time.monotonic()
    machines.power_off("n3")
    machines.start("n3", "serve-etcd")
    eventually("n1 has missed a while", lambda: time.monotonic() > frozen_at + 5.5)
    machines.processes["n1", "serve"].send_signal(signal.SIGCONT)
    machines.start("n3", "serve")
    await_doubt_or(machines, lambda: "n3" in machines.standbys())
    assert "n3" not in machines.standbys()


def test_a_node_that_answers_does_not_speak_for_its_member_of_etcd(folder, machines):
    machines.sql(Payments.TABLE)
    machines.add("n4", "add")
    machines.processes["n2", "serve"].kill()
    machines.await_sync_set("n3", "n4")
    copy_machine(machines, "n3", folder / "older")
    machines.let_lead_etcd("n2")  # So the loss of n1's member breaks nobody's watch.
    machines.await_sync_set("n3", "n4")
    pay_past_a_frozen_n1(machines)
    machines.power_off("n2", "n4")
    machines.destroy("n3")
    (folder / "older").rename(machines.home / "n3")
    machines.start("n1", "serve-etcd")
    machines.start("n2", "serve")
    machines.start("n3", "serve-etcd", "serve")
    eventually(
        "n2 and n3 answer", lambda: all(machines.node(name)["state"] != "down" for name in ("n2", "n3"))
    )
    machines.processes["n1", "serve"].send_signal(signal.SIGCONT)
    eventually("a decision", lambda: doubts_etcd(machines) or "n2" in machines.status()["sync_set"])
    assert "n2" not in machines.status()["sync_set"]


def outvote_n3s_frozen_etcd(machines):
    eventually("the other two are a majority", lambda: machines.etcd_value("n1", "shards"))
    machines.processes["n3", "serve-etcd"].send_signal(signal.SIGCONT)


def await_doubt_or(machines, mistake):
    """Neither need come: members of etcd whose logs disagree may crash, and a long timeout delays doubt."""
    gives_up = time.monotonic() + 30
    eventually("a decision", lambda: doubts_etcd(machines) or mistake() or time.monotonic() > gives_up)


def test_an_older_disk_passes_over_no_write_although_most_of_etcd_ran_on(folder, machines):
    machines.sql(Payments.TABLE)
    machines.await_archive()
    machines.await_sync_set("n2", "n3")
    machines.await_noted_etcd()
    machines.processes["n3", "serve"].kill()
    machines.await_sync_set("n2")
    machines.processes["n2", "serve"].kill()
    machines.let_lead_etcd("n2")  # Its successor then sends it nothing that it could read on waking.
    freeze(machines.processes["n2", "serve-etcd"])
    copy_machine(machines, "n1", folder / "older")
    machines.start("n3", "serve")
    machines.await_sync_set("n3")
    machines.await_state("n1", "primary")
    (folder / "repo").rename(folder / "unmounted")
    machines.sql("INSERT INTO payments VALUES (1, 5)", node="n1")
    machines.processes["n3", "serve"].kill()
    freeze(machines.processes["n3", "serve-etcd"])
    machines.destroy("n1")
    (folder / "unmounted").rename(folder / "repo")
    (folder / "older").rename(machines.home / "n1")
    machines.processes["n2", "serve-etcd"].send_signal(signal.SIGCONT)
    machines.start("n1", "serve-etcd")
    outvote_n3s_frozen_etcd(machines)
    for node in ("n1", "n2"):
        machines.start(node, "serve")
    await_doubt_or(machines, lambda: machines.status()["primary"])
    assert not machines.status()["primary"]


def test_a_deposed_primary_saves_nothing_although_all_of_etcd_answers(folder, machines):
    deposed = f"{machines.conninfo('n1')} options='-c statement_timeout=3s'"
    depose_n1_and_lose_n2(folder, machines, archived=False, silence_n3s_etcd=freeze)
    outvote_n3s_frozen_etcd(machines)
    wake_n1_and_n2(machines)
    await_doubt_or(machines, lambda: machines.status()["sync_set"] == ["n2"])
    with pytest.raises(psycopg.Error):
        sql(deposed, "INSERT INTO payments VALUES (2, 7)")


def test_an_empty_etcd_starts_without_one_machine_although_another_was_a_newcomer(machines):
    machines.power_off("n1", "n2", "n3")
    for node in ("n2", "n3"):
        settings = machines.home / node / "etc/shard.toml"
        settings.write_text('etcd_newcomer = "n2"\n' + settings.read_text())
        shutil.rmtree(f"{machines.data(node)}.etcd")
        machines.start(node, "serve-etcd", "serve")
    eventually("an empty etcd", lambda: "no record" in machines.run("status").stdout)


@pytest.mark.parametrize("repository", ["there", "away"])
def test_a_shard_restarts_without_one_machine(folder, machines, repository):
    machines.sql(Payments.TABLE)
    machines.await_archive()
    machines.power_off("n3")
    machines.await_sync_set("n2")
    machines.sql("INSERT INTO payments VALUES (1, 5)")
    machines.power_off("n1", "n2")
    if repository == "away":
        (folder / "repo").rename(folder / "unmounted")
    for node in ("n1", "n2"):
        machines.start(node, "serve-etcd", "serve")
    assert not leader_or_reason(machines, "n2", "waiting for n3, since")
    assert "only on n3" in machines.refusal("failover")
    machines.run("node", "remove", "n3")
    machines.primary()
    assert machines.sql(PAID) == [(1, 5)]


@pytest.mark.parametrize("repository", ["away", "back"])
def test_a_snapshot_passes_over_no_write_that_the_archive_missed(new_shard, repository):
    shard = new_shard().up(standbys=4)
    shard.sql(Payments.TABLE)
    shard.await_archive()
    for name in ("n4", "n5"):
        shard.run("node", "bar", name)
    shard.await_sync_set("n2", "n3")
    for name in ("n4", "n5"):
        shard.run("node", "unbar", name)
    snapshot_etcd(shard)
    conninfo = shard.conninfo("n1")
    for name in ("n2", "n3"):
        shard.signal(name, signal.SIGSTOP)
    frozen_at = time.monotonic()
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    shard.await_sync_set("n4", "n5")
    with Payments(conninfo) as payments:
        eventually("they have missed a while", lambda: time.monotonic() > frozen_at + 6)

    shard.kill("n1", "n4", "n5")
    shard.run("cluster", "stop", "etcd")
    shutil.rmtree(shard.dir / "etcd")
    (shard.dir / "snapshot").rename(shard.dir / "etcd")
    if repository == "back":
        (shard.dir / "unmounted").rename(shard.dir / "repo")
    shard.run("cluster", "start", "etcd")
    for name in ("n2", "n3"):
        shard.signal(name, signal.SIGCONT)
    assert not leader_or_reason(shard, "n2", "waiting for n1 and n4 and n5")
    for name in ("n1", "n4", "n5"):
        shard.run("cluster", "start", name)
    recover_if_need_be(shard, repository)
    shard.primary()
    payments.check(shard.conninfo())


@pytest.mark.parametrize("repository", ["there", "away"])
def test_a_disk_from_before_the_first_election_does_not_start_the_shard_anew(folder, spawn, repository):
    shard = Machines(folder, spawn, "ledger", ["failover_timeout=10s"])
    tideline(*shard.init, "--repo", folder / "repo")
    for node in ("n1", "n2", "n3"):
        shard.install(node)
        shard.start(node, "serve-etcd")
    for node in ("n1", "n2", "n3"):
        eventually("etcd is whole", lambda node=node: shard.started_in_etcd(node) == 3)
    shard.power_off("n2")
    for node in ("n1", "n3"):  # Or registering might use up its tries at noting them.
        eventually(
            "etcd has a majority", lambda node=node: "header" in shard.call_etcd(node, "kv/range", key="AA==")
        )
    tideline("init", "--out", shard.kit, "--register")
    copy_machine(shard, "n1", folder / "older")
    for node in ("n1", "n3"):
        shard.start(node, "serve")
    shard.sql(f"{Payments.TABLE}; INSERT INTO payments VALUES (1, 5)", node=shard.primary())
    shard.await_archive()
    shard.power_off("n3")
    shard.destroy("n1")
    if repository == "away":
        (folder / "repo").rename(folder / "unmounted")
    (folder / "older").rename(shard.home / "n1")
    for node in ("n1", "n2"):
        shard.start(node, "serve-etcd", "serve")
    assert not leader_or_reason(shard, "n1", "waiting for n3, since", "Bring back n3")

    shard.start("n3", "serve")
    recover_if_need_be(shard, repository)
    assert shard.sql(PAID, node=shard.primary()) == [(1, 5)]


def test_an_older_disk_from_a_replacement_passes_over_no_write(folder, spawn):
    """The other nodes' settings do not say yet that n4 runs a member of etcd."""
    machines = start_patient_machines(folder, spawn, "10s")
    machines.sql(Payments.TABLE)
    machines.await_sync_set("n2", "n3")
    primary = machines.conninfo("n1")
    successor = (machines.place("n4"), "--node-set", f"data_dir={machines.data('n4')}")
    replace = spawn("replace", harness.PROGRAM, "node", "replace", "n2", *successor, *machines.flags)
    eventually("n4 has a place", lambda: "has a place in etcd" in (folder / "replace.log").read_text())
    replace.kill()
    machines.install("n4")
    machines.start("n4", "serve-etcd")
    eventually(
        "n4 has taken it", lambda: machines.started_in_etcd("n3") == machines.started_in_etcd("n1") == 3
    )
    eventually("n4 is barred", lambda: machines.run("node", "bar", "n4", check=False).returncode == 0)
    machines.start("n4", "serve")
    machines.await_state("n4", "standby")
    machines.processes["n3", "serve-etcd"].kill()
    machines.power_off("n2")
    machines.await_sync_set("n3")
    copy_machine(machines, "n1", folder / "older")
    eventually("etcd has a majority", lambda: machines.etcd_value("n1", "shards"))
    machines.await_state("n1", "primary")
    machines.await_state("n3", "standby")
    copy = machines.data("n1") / "shard.json"
    eventually("the record is confirmed", lambda: '"confirmed":true' in copy.read_text())
    machines.power_off("n3")
    eventually("n4 may save", lambda: machines.run("node", "unbar", "n4", check=False).returncode == 0)
    machines.await_sync_set("n4")
    machines.await_state("n1", "primary")
    sql(primary, "INSERT INTO payments VALUES (1, 5)")
    machines.power_off("n4")
    machines.destroy("n1")
    (folder / "older").rename(machines.home / "n1")
    for node in ("n1", "n3"):
        machines.start(node, "serve-etcd", "serve")
    machines.start("n2", "serve")
    assert not leader_or_reason(machines, "n1", "waiting for n4, since", "Bring back n4")


def test_three_of_five_restart_without_the_repository_while_etcd_runs_on(new_shard):
    shard = new_shard().up(standbys=4, settings=["failover_timeout=10s"])
    shard.sql(f"{Payments.TABLE}; INSERT INTO payments VALUES (1, 5)")
    shard.await_archive()
    primary = shard.primary()
    *partners, one_away, other_away = shard.standbys()
    for name in (one_away, other_away):
        shard.run("cluster", "stop", name)
    shard.await_sync_set(*partners)
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    shard.kill(*partners, primary)
    for name in (*partners, primary):
        shard.await_state(name, "down")
    shutil.rmtree(shard.dir / primary)
    for name in (*partners, primary):
        shard.run("cluster", "start", name)
    assert shard.sql(PAID, node=shard.primary()) == [(1, 5)]


def test_a_lone_primary_restarts_before_its_new_standby_is_installed(machines):
    machines.sql(Payments.TABLE)
    machines.await_noted_etcd()
    machines.run("node", "remove", "n3")
    machines.processes["n2", "serve"].kill()
    machines.await_state("n2", "down")
    machines.run("node", "replace", "n2", machines.place("n4"), "--accept-one-copy")
    machines.processes["n1", "serve"].kill()
    machines.processes["n1", "serve"].wait()
    machines.start("n1", "serve")
    machines.sql("INSERT INTO payments VALUES (1, 5)", node=machines.primary())


def test_a_shard_starts_after_a_rollback_with_one_machine_off(machines):
    machines.sql(Payments.TABLE)
    machines.run("backup", "create")
    machines.run("restore-point", "good")
    machines.sql("INSERT INTO payments VALUES (1, 5)")
    machines.await_noted_etcd()
    machines.power_off("n3")
    for node in ("n2", "n1"):
        machines.processes[node, "serve"].terminate()
        machines.processes[node, "serve"].wait()
    shutil.rmtree(machines.data("n1"))
    machines.run("restore", "--to-name", "good", "--into", machines.data("n1"))
    rollback = ("rollback", "n1", "--yes", "--accept-data-loss")
    tideline(*rollback, "--config", machines.home / "n1/etc/node.toml")
    for node in ("n1", "n2"):
        machines.start(node, "serve")
    assert machines.sql(PAID, node=machines.primary()) == []


def test_standbys_learn_from_their_primary_that_etcd_went_back(new_shard):
    shard = new_shard().up(standbys=4)
    shard.run("pause")
    shard.sql(Payments.TABLE)
    shard.run("node", "bar", "n4")
    shard.run("node", "bar", "n5")
    shard.await_sync_set("n2", "n3")
    shard.run("node", "unbar", "n5")
    snapshot_etcd(shard)
    conninfo, unaware = shard.conninfo("n1"), ("n2", "n3", "n4")
    for name in unaware:
        shard.signal(name, signal.SIGSTOP)
    shard.await_sync_set("n5")
    shard.run("cluster", "stop", "etcd")
    shutil.rmtree(shard.dir / "etcd")
    (shard.dir / "snapshot").rename(shard.dir / "etcd")
    shard.run("cluster", "start", "etcd", check=False)
    for name in unaware:
        shard.signal(name, signal.SIGCONT)
    shard.run("resync", "n2")  # So it has surely asked n1 since.
    sql(conninfo, "INSERT INTO payments VALUES (1, 5)")
    shard.kill("n1", "n5")
    shard.await_etcd()
    assert "newer shard record" in shard.refusal("failover", "--to", "n2")


def crash_after_a_copy_and_a_payment(lone_node, run_dir):
    """The whole machine does, so that only the archive can show the payment."""
    lone_node.sql(Payments.TABLE)
    lone_node.await_archive()
    eventually("it knows of the archive", (lone_node.dir / "n1/archive-begun").exists)
    lone_node.snapshot("n1", "older")
    lone_node.sql("INSERT INTO payments VALUES (1, 5)")
    lone_node.await_archive()
    lone_node.kill("n1")  # A clean stop would leave its position in etcd.
    lone_node.await_state("n1", "down")
    lone_node.run("cluster", "stop", "n1")
    shutil.rmtree(run_dir)


@pytest.mark.parametrize("repository", ["there", "late"])
def test_a_single_node_on_an_older_disk_does_not_pass_over_the_archive(lone_node, run_dir, repository):
    crash_after_a_copy_and_a_payment(lone_node, run_dir)
    shutil.rmtree(lone_node.dir / "n1")
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    if repository == "late":
        (lone_node.dir / "repo").rename(lone_node.dir / "unmounted")
    lone_node.run("cluster", "start", "n1")
    if repository == "late":
        assert not leader_or_reason(lone_node, "n1", "waiting for the repository")
        (lone_node.dir / "unmounted").rename(lone_node.dir / "repo")
    assert not leader_or_reason(lone_node, "n1", "is an older copy")
    lone_node.run("failover", "--accept-data-loss")
    assert lone_node.sql(PAID) == [(1, 5)]


@pytest.mark.parametrize("newest_log", ["there", "lost"])
def test_a_damaged_pulse_does_not_vouch_for_an_older_disk(lone_node, run_dir, newest_log):
    repo = lone_node.dir / "repo"
    lone_node.sql(Payments.TABLE)
    lone_node.await_archive()
    eventually("it knows of the archive", (lone_node.dir / "n1/archive-begun").exists)
    older_log = set(repo.glob("log/**/*"))
    lone_node.snapshot("n1", "older")
    lone_node.sql("INSERT INTO payments VALUES (1, 5)")
    lone_node.await_archive()
    lone_node.kill("n1")
    lone_node.await_state("n1", "down")
    lone_node.run("cluster", "stop", "n1")
    shutil.rmtree(run_dir)
    shutil.rmtree(lone_node.dir / "n1")
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    for pulse in repo.glob("pulses/*"):
        pulse.write_bytes(b"damaged")
    if newest_log == "lost":
        for file in set(repo.glob("log/**/*")) - older_log:
            if file.is_file():
                file.unlink()
    lone_node.run("cluster", "start", "n1")
    why = "is damaged" if newest_log == "lost" else "the archive holds saved writes"
    assert not leader_or_reason(lone_node, "n1", why)
    lone_node.run("failover", "--accept-data-loss")
    assert lone_node.sql(PAID) == ([] if newest_log == "lost" else [(1, 5)])


def test_a_pulse_speaks_for_log_that_the_repository_has_lost(new_shard, folder, run_dir):
    repo = folder / "repo"
    shard = new_shard().up("--repo", repo, standbys=0)
    shard.sql(Payments.TABLE)
    shard.await_archive()
    shard.down()
    shutil.copytree(shard.dir, folder / "older")
    older_log = set(repo.glob("log/*"))
    shard.run("cluster", "up")
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.await_archive()
    for _ in range(3):  # The first may have been under way.
        seen = set(repo.glob("pulses/[0-9]*"))
        eventually("another pulse", lambda seen=seen: set(repo.glob("pulses/[0-9]*")) - seen)
    shard.down()
    for lost in [run_dir, shard.dir, *(set(repo.glob("log/*")) - older_log)]:
        shutil.rmtree(lost)
    (folder / "older").rename(shard.dir)
    shard.run("cluster", "start", "etcd")
    shard.run("cluster", "start", "n1")
    assert not leader_or_reason(shard, "n1", "is an older copy")
    shard.run("failover", "--accept-data-loss", "--without-repository")
    assert shard.sql(PAID) == []


def test_a_single_node_on_older_files_waits_for_the_repository(lone_node, run_dir):
    crash_after_a_copy_and_a_payment(lone_node, run_dir)
    for file in [file for file in (lone_node.dir / "n1").rglob("*") if file.is_file()]:
        file.unlink()
    shutil.copytree(lone_node.dir / "older", lone_node.dir / "n1", dirs_exist_ok=True)
    (lone_node.dir / "repo").rename(lone_node.dir / "unmounted")
    lone_node.run("cluster", "start", "n1")
    assert not leader_or_reason(lone_node, "n1", "waiting for the repository")


def test_a_mark_on_a_disk_does_not_stand_in_for_the_repository(new_shard, monkeypatch):
    with tempfile.TemporaryDirectory(prefix="tideline-run-", dir=SCRATCH) as marks:
        if "tmpfs" in subprocess.check_output(["stat", "--file-system", "--format=%T", marks], text=True):
            pytest.skip(f"{SCRATCH} is no disk")
        for variable in ("TIDELINE_RUN_DIR", "TIDELINE_MARK_DIR"):
            monkeypatch.setenv(variable, marks)
        shard = new_shard().up(standbys=0)
        shard.sql(Payments.TABLE)
        shard.await_archive()
        eventually("it knows of the archive", (shard.dir / "n1/archive-begun").exists)
        shutil.copytree(marks, shard.dir / "older-marks")
        shard.snapshot("n1", "older")
        shard.sql("INSERT INTO payments VALUES (1, 5)")
        shard.await_archive()
        crash(shard, "n1")
        for older, place in (("older", shard.dir / "n1"), ("older-marks", marks)):
            shutil.rmtree(place)
            shutil.move(shard.dir / older, place)
        (shard.dir / "repo").rename(shard.dir / "unmounted")
        shard.run("cluster", "start", "n1")
        assert not leader_or_reason(shard, "n1", "waiting for the repository")
        crash(shard, "n1")


@pytest.mark.parametrize("since", ["a clean stop", "a crash", "a reboot"])
def test_a_single_node_needs_the_repository_only_if_its_disk_may_have_been_put_back(
    memory_dir, lone_node, since
):
    lone_node.sql(f"{Payments.TABLE}; INSERT INTO payments VALUES (1, 5)")
    lone_node.await_archive()
    eventually("it knows of the archive", (lone_node.dir / "n1/archive-begun").exists)
    if since != "a clean stop":
        lone_node.kill("n1")
        lone_node.await_state("n1", "down")
    lone_node.run("cluster", "stop", "n1")
    if since == "a reboot":
        shutil.rmtree(memory_dir)
    (lone_node.dir / "repo").rename(lone_node.dir / "unmounted")
    lone_node.run("cluster", "start", "n1")
    if since == "a reboot":
        assert not leader_or_reason(lone_node, "n1", "waiting for the repository")
        lone_node.run("failover", "--accept-data-loss", "--without-repository")
    lone_node.primary()
    assert lone_node.sql(PAID) == [(1, 5)]


def test_a_single_node_restarts_beside_a_damaged_pulse(memory_dir, lone_node):
    lone_node.sql(Payments.TABLE)
    lone_node.await_archive()
    eventually("it knows of the archive", (lone_node.dir / "n1/archive-begun").exists)
    eventually("a pulse", lambda: list(lone_node.dir.glob("repo/pulses/*")))
    lone_node.kill("n1")
    lone_node.run("cluster", "stop", "n1")
    for pulse in lone_node.dir.glob("repo/pulses/*"):
        pulse.write_bytes(b"damaged")
    lone_node.run("cluster", "start", "n1")
    lone_node.primary()


def test_its_own_etcd_witnesses_a_single_nodes_clean_stop_if_it_runs_on(folder, machines):
    machines.sql(f"{Payments.TABLE}; INSERT INTO payments VALUES (1, 5)")
    machines.await_archive()
    machines.await_noted_etcd()
    for node in ("n3", "n2"):
        machines.run("node", "remove", node, "--accept-one-copy")
    eventually("it knows of the archive", (machines.data("n1") / "archive-begun").exists)
    machines.processes["n1", "serve"].terminate()
    machines.processes["n1", "serve"].wait()
    (folder / "repo").rename(folder / "unmounted")
    machines.start("n1", "serve")
    assert leader_or_reason(machines, "n1", "waiting for the repository")
