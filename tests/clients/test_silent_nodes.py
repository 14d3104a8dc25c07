"""The manual's examples get past a node that keeps its connections open and never answers."""

import pytest
from harness import PATIENCE_S, ROOT
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from relay import Relay


@pytest.mark.parametrize("source", ["pay.py", "Pay.java", "pay.go", "pay.js"])
def test_an_example_leaves_a_primary_that_falls_silent(source, programs, lone_node):
    lone_node.sql("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)")
    lone_node.sql("CREATE TABLE transfers (key text PRIMARY KEY, payer bigint, payee bigint, amount bigint)")
    lone_node.sql("INSERT INTO accounts VALUES (1, 0), (2, 0)")
    host, port = (conninfo_to_dict(lone_node.conninfo())[name] for name in ("host", "port"))
    with Relay(host, port) as relay:
        nodes = make_conninfo(lone_node.conninfo(), host=f"{host},{host}", port=f"{relay.port},{port}")
        with programs.start(ROOT / "docs/examples" / source, nodes) as payer:
            try:
                payer.stdin.write("first 1 2 1\n")
                assert payer.stdout.readline() == "paid first\n"
                relay.silent.set()
                assert payer.communicate("second 1 2 2\n", PATIENCE_S)[0] == "paid second\n"
            finally:
                payer.kill()
    assert lone_node.sql("SELECT balance FROM accounts ORDER BY id") == [(-3,), (3,)]
