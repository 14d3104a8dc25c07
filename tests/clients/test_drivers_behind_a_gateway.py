from pathlib import Path

import pytest
from gateways import crash, freeze, gateway_metrics, switch_over
from harness import PATIENCE_S, ROOT, STEADY, eventually, sql
from paying import LEDGER
from test_drivers import ITEMS


@pytest.mark.parametrize("source", ["features.py", "Features.java", "features.go", "features.js"])
def test_a_driver_sees_what_it_sees_of_a_node(source, programs, new_shard):
    printed = []
    for way in ("conninfo", "gateway_conninfo"):
        shard = new_shard(way).up("--gateway", standbys=0)
        shard.sql(ITEMS)
        printed.append(programs.output(Path(__file__).parent / source, shard.status()[way]).splitlines())
    assert len(printed[0]) > 5
    assert printed[1] == printed[0]


@pytest.mark.parametrize("source", ["pay.py", "Pay.java", "pay.go", "pay.js"])
def test_a_driver_keeps_its_connection_through_changes_of_primary(source, programs, new_shard):
    shard = new_shard().up("--gateway", settings=[STEADY])
    shard.sql("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)")
    shard.sql("CREATE TABLE transfers (key text PRIMARY KEY, payer bigint, payee bigint, amount bigint)")
    shard.sql("INSERT INTO accounts VALUES (1, 0), (2, 0)")

    with programs.start(ROOT / "docs/examples" / source, shard.status()["gateway_conninfo"]) as payer:

        def pay(key):
            payer.stdin.write(f"{key} 1 2 1\n")
            assert payer.stdout.readline() == f"paid {key}\n"

        try:
            for number in range(10):  # By then it has prepared its statements.
                pay(f"early-{number}")
            logins = gateway_metrics(shard)["logins_total"]
            shard.run("switchover")
            pay("after-switchover")
            shard.run("status", "--wait", "90s")
            shard.kill(shard.primary())
            pay("after-crash")
            payer.stdin.close()
            assert payer.wait(PATIENCE_S) == 0
        finally:
            payer.kill()

    metrics = gateway_metrics(shard)
    assert (metrics["logins_total"], metrics["unmoved_total"]) == (logins, 0) and metrics["moves_total"] >= 2
    assert shard.sql("SELECT balance FROM accounts ORDER BY id") == [(-12,), (12,)]


# tests/cluster/test_gateway.py does the same with psycopg and pgbench.
@pytest.mark.parametrize("source", ["Keyless.java", "keyless.go", "keyless.js"])
def test_a_pool_pays_exactly_once_without_keys_in_every_fault(source, programs, new_shard, folder):
    shard = new_shard().up("--gateway")
    conninfo = shard.status()["gateway_conninfo"]
    sql(conninfo, LEDGER)

    def await_payments():
        ((before,),) = sql(conninfo, "SELECT coalesce(max(serial), 0) FROM paid")
        since = f"SELECT count(DISTINCT payer) FROM paid WHERE serial > {before}"
        eventually("all pay", lambda: payers.poll() is not None or sql(conninfo, since) == [(4,)])

    with (
        (told := folder / "told").open("w") as output,
        programs.start(Path(__file__).parent / source, conninfo, output) as payers,
    ):
        try:
            for fault in (crash, switch_over, freeze):
                await_payments()
                thaw = fault(shard)
            await_payments()
            thaw()
            payers.stdin.close()
            assert payers.wait(PATIENCE_S) == 0
        finally:
            payers.kill()

    successes = [tuple(map(int, line.split())) for line in told.read_text().splitlines()]
    assert sorted(sql(conninfo, "TABLE paid")) == sorted(successes)
    metrics = gateway_metrics(shard)
    assert metrics["unmoved_total"] == 0 and metrics["moves_total"] >= 3 * 4
