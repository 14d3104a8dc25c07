from pathlib import Path

import pytest
from harness import PATIENCE_S, ROOT, sql

ITEMS = """CREATE TABLE items (id bigserial PRIMARY KEY, name varchar(20) NOT NULL UNIQUE,
    amount numeric(12, 2), key uuid, at timestamptz, day date, wait interval, body bytea, doc jsonb,
    rate float8 DEFAULT 1)"""


@pytest.mark.parametrize("source", ["features.py", "Features.java", "features.go", "features.js"])
def test_a_driver_sees_what_it_sees_of_postgres(source, programs, lone_node, postgres):
    printed = []
    for conninfo in (postgres, lone_node.conninfo()):
        sql(conninfo, ITEMS)
        printed.append(programs.output(Path(__file__).parent / source, conninfo).splitlines())
    assert len(printed[0]) > 5
    assert printed[1] == printed[0]


@pytest.mark.parametrize("source", ["pay.py", "Pay.java", "pay.go", "pay.js"])
def test_the_manuals_example_pays_exactly_once_through_a_failover(source, programs, shard):
    shard.sql("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)")
    shard.sql("CREATE TABLE transfers (key text PRIMARY KEY, payer bigint, payee bigint, amount bigint)")
    shard.sql("INSERT INTO accounts VALUES (1, 0), (2, 0)")
    old_primary = shard.primary()
    payments = [f"key-{number} 1 2 {number}\n" for number in range(600)]

    with programs.start(ROOT / "docs/examples" / source, shard.conninfo()) as payer:
        try:
            payer.stdin.write("".join(payments[:400]))
            assert payer.stdout.readline() == "paid key-0\n"
            shard.kill(old_primary)
            # The overlap stands for a caller that never heard of its success.
            payer.stdin.write("".join(payments[300:]))
            payer.stdin.close()
            assert len(payer.stdout.readlines()) == 699
            assert payer.wait(PATIENCE_S) == 0
        finally:
            payer.kill()

    assert shard.primary() != old_primary
    total = sum(range(600))
    assert shard.sql("SELECT count(*), sum(amount) FROM transfers") == [(600, total)]
    assert shard.sql("SELECT balance FROM accounts ORDER BY id") == [(-total,), (total,)]


@pytest.mark.parametrize("source", ["pay.py", "Pay.java", "pay.go", "pay.js"])
def test_the_manuals_example_moves_just_what_it_was_asked_to(source, programs, lone_node):
    lone_node.sql("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)")
    lone_node.sql("CREATE TABLE transfers (key text PRIMARY KEY, payer bigint, payee bigint, amount bigint)")
    lone_node.sql("INSERT INTO accounts VALUES (1, 100), (2, 100)")
    with programs.start(ROOT / "docs/examples" / source, lone_node.conninfo()) as payer:
        printed, _ = payer.communicate("oneself 1 1 30\npadded 2 1 010\n", PATIENCE_S)
    assert printed == "paid oneself\npaid padded\n"
    assert lone_node.sql("SELECT balance FROM accounts ORDER BY id") == [(110,), (90,)]


@pytest.mark.parametrize("source", ["pay.py", "Pay.java", "pay.go", "pay.js"])
def test_the_manuals_example_refuses_an_account_that_does_not_exist(source, programs, lone_node):
    lone_node.sql("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)")
    lone_node.sql("CREATE TABLE transfers (key text PRIMARY KEY, payer bigint, payee bigint, amount bigint)")
    lone_node.sql("INSERT INTO accounts VALUES (1, 100), (2, 100)")
    for accounts in "1 9", "9 1":
        with programs.start(ROOT / "docs/examples" / source, lone_node.conninfo()) as payer:
            printed, _ = payer.communicate(f"good 1 2 5\nbad {accounts} 30\n", PATIENCE_S)
        assert printed == "paid good\n"
        assert payer.returncode != 0
    assert lone_node.sql("SELECT key FROM transfers") == [("good",)]
    assert lone_node.sql("SELECT balance FROM accounts ORDER BY id") == [(95,), (105,)]
