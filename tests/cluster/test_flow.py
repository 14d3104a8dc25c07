"""A primary admits no more than its standbys can replay. tests/shard checks the judgement itself."""

import signal
import threading
import time

from harness import Payments, connect, eventually, position

RECEIPTS = "INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 100)"


def test_writers_wait_for_the_only_standby_that_could_lead(new_shard):
    shard = new_shard().up(standbys=1, settings=["failover_timeout=2s"])
    shard.sql("CREATE TABLE receipts (body bytea)")
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": "replay.batch=sleep:400"})
    shard.await_state("n2", "standby")
    over = threading.Event()

    def write():
        with connect(shard.conninfo("n1"), autocommit=True) as connection:
            while not over.is_set():
                connection.execute(RECEIPTS)

    def behind():
        return position(shard.status()["saved_lsn"]) - position(shard.node("n2")["replayed_lsn"])

    writers = [threading.Thread(target=write) for _ in range(4)]
    for writer in writers:
        writer.start()
    try:
        eventually("writes wait", lambda: shard.node("n1")["writes_wait_for"] == "replay on n2")
        worst = behind()
        eventually("the standby gains", lambda: behind() < worst)
    finally:
        over.set()
        for writer in writers:
            writer.join()
    eventually("the limit is lifted", lambda: shard.node("n1")["writes_wait_for"] is None)


def test_a_pause_of_all_standbys_is_not_the_primarys_fault(shard):
    shard.sql(Payments.TABLE)
    with Payments(shard.conninfo()) as payments:
        payments.await_more(500)
        for number, seconds in ((signal.SIGSTOP, 2), (signal.SIGCONT, 1)):
            shard.signal("n2", number)
            shard.signal("n3", number)
            time.sleep(seconds)
        payments.await_more()
    assert "health.gave_way" not in (shard.dir / "n1.log").read_text()
