"""Members, sessions, and finding and repairing damage."""

import threading

import psycopg
import pytest
from harness import Payments, eventually


def names(shard):
    return [node["name"] for node in shard.status()["nodes"]]


def test_nodes_come_and_go_under_load(shard):
    shard.sql(Payments.TABLE)
    with Payments(shard.conninfo("n1")) as payments:
        shard.run("node", "add", "n4@west")
        assert (shard.node("n4")["state"], shard.node("n4")["zone"]) == ("standby", "west")
        shard.run("node", "replace", "n2")
        shard.kill("n3")
        shard.run("node", "replace", "n3", "n3")
        shard.run("node", "remove", "n4")
        assert "switchover" in shard.refusal("node", "remove", "n1")
        assert sorted(names(shard)) == ["n1", "n3", "n5"]
        payments.await_more()
        shard.run("compare")
    assert not payments.refused and not payments.in_doubt
    shard.await_replay()
    payments.check(shard.conninfo("n5"))


def test_a_dead_replica_is_named_until_it_is_released(shard):
    def holders():
        return [hold["holder"] for hold in shard.node("n1")["log"]["held_by"]]

    shard.kill("n3")
    shard.sql(Payments.TABLE)
    [problem] = [problem for problem in shard.status()["problems"] if problem.startswith("n3")]
    assert "of log" in problem and problem.endswith("tideline node remove n3")
    assert "standby n3" in holders()
    shard.run("node", "remove", "n3")
    eventually("n3's log is released", lambda: "standby n3" not in holders())


def test_the_session_that_blocks_others_can_be_found_and_ended(shard):
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    blocker = psycopg.connect(shard.conninfo(), application_name="forgotten")
    blocker.execute("UPDATE payments SET amount = 100")
    waiter = threading.Thread(target=shard.sql, args=["UPDATE payments SET amount = amount + 1"])
    waiter.start()
    eventually("a waiter", lambda: any(each["waiting_for_lock"] for each in shard.json("sessions", "list")))

    oldest = shard.json("sessions", "list")[0]
    assert (oldest["application"], oldest["state"]) == ("forgotten", "idle in transaction")
    assert "waits for a lock" in shard.run("sessions", "list").stdout
    shard.run("sessions", "kill", oldest["id"])
    waiter.join()
    with pytest.raises(psycopg.OperationalError):
        blocker.commit()
    assert shard.sql("SELECT amount FROM payments") == [(6,)]
    assert "no session" in shard.refusal("sessions", "kill", 999999)


def test_compare_finds_a_page_altered_on_disk_and_resync_repairs_it(new_shard):
    shard = new_shard().up(settings=["redo_time=200ms", "page_check_interval=0s"])  # Or it is mended first.
    marker = b"a row that never changes"
    shard.sql(Payments.TABLE)
    shard.sql("CREATE TABLE notes (note text)")
    shard.sql("INSERT INTO notes VALUES (%s)", [marker.decode()])
    pages = eventually("a page file", lambda: min((shard.dir / "n2/pages").iterdir(), default=None))
    with Payments(shard.conninfo()):
        assert shard.json("compare")["same"]
        shard.run("backup", "create", "--from", "n2", "--checkpoint-spread", "1ms")  # Writes every page.
        offset = pages.read_bytes().index(marker) + 1
        with pages.open("r+b") as file:
            file.seek(offset)
            file.write(b"!")
        assert "tideline resync n2" in shard.refusal("compare")

        assert shard.json("resync", "n2")["bytes_copied"] > 0
        shard.run("compare")
    shard.kill("n3")
    assert "n3 is down" in shard.refusal("compare")


def test_a_pin_is_shown_and_holds_expiry_until_it_is_released(new_shard):
    shard = new_shard().up(standbys=0)
    for table in "ab":
        shard.sql(f"CREATE TABLE {table} (id int PRIMARY KEY)")
        shard.run("backup", "create")
    pin = "00000000000000ab"
    (shard.dir / "repo/pins").mkdir()
    (shard.dir / f"repo/pins/{1:016x}-{pin}").touch()
    assert pin in shard.run("backup", "expire", "--keep", "1").stdout
    assert pin in shard.run("status").stdout
    assert pin in shard.run("backup", "list").stdout
    assert [backup["pins"] for backup in shard.json("backup", "list")] == [[pin], [pin]]
    assert "there is no pin" in shard.heard("backup", "unpin", "ab").stderr
    shard.run("backup", "unpin", pin)
    shard.run("backup", "expire", "--keep", "1")
    assert len(shard.json("backup", "list")) == 1
