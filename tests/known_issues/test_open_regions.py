"""Open bugs of a region that another has taken over from."""

import contextlib
import signal

import psycopg
import pytest
from harness import STEADY, Payments, sql
from known_issues import known_issue, shows_the_bug

from tests.cluster.test_lost_sites import take_over_far_away


@known_issue("a region that `recover-etcd` left out, and that ran on, acknowledges writes while cut off")
@pytest.mark.parametrize("machines", [[STEADY]], indirect=True)
def test_a_region_that_ran_on_acknowledges_nothing_once_another_took_over(machines, folder):
    machines.sql(Payments.TABLE)
    machines.await_replay()
    machines.run("node", "bar", "n3")
    machines.await_sync_set("n2")
    old_primary = machines.conninfo("n1") + " options='-c statement_timeout=10s'"
    home = [process for (node, _), process in machines.processes.items() if node != "n3"]
    try:
        for process in home:
            process.send_signal(signal.SIGSTOP)
        take_over_far_away(machines, folder)
        machines.power_off("n3")
    finally:
        for process in home:
            process.send_signal(signal.SIGCONT)
    acknowledged = []
    with contextlib.suppress(psycopg.OperationalError):
        acknowledged = sql(old_primary, "INSERT INTO payments VALUES (1, 5) RETURNING id")
    with shows_the_bug():
        assert not acknowledged
