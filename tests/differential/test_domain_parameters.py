"""An argument for a parameter of a domain, declared or inferred, takes its precision or length."""

import struct

from harness import sql
from peers import Pair, Peer, Statement
from psycopg import pq

DOMAINS = """
    CREATE DOMAIN amount AS numeric(12, 2) CHECK (VALUE > 0); CREATE DOMAIN fee AS amount;
    CREATE DOMAIN code AS varchar(3); CREATE DOMAIN hours AS interval hour;
    CREATE DOMAIN moment AS timestamp(0)"""
ARGUMENTS = {
    "amount": ["1.005", "0.004", "1e20"],
    "fee": ["1.005"],
    "code": ["abcd", "abc  "],
    "hours": ["3"],
    "moment": ["2024-01-01 00:00:00.6"],
}
BINARY_AMOUNT = struct.pack(">6h", 2, 0, 0, 3, 1, 50)  # 1.005


def bound(peer, domain, argument, binary=False):
    oid = int(peer.run(f"SELECT '{domain}'::regtype::oid").rows[0][0])
    result = peer.connection.exec_params(b"SELECT $1::text", [argument], [oid], [int(binary)])
    return result.error_field(pq.DiagnosticField.SQLSTATE) or result.get_value(0, 0)


def test_an_argument_is_converted_to_its_domain(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    assert pair.check(DOMAINS)
    for domain, arguments in ARGUMENTS.items():
        assert pair.check(f"PREPARE {domain} ({domain}) AS SELECT $1::text")
        for argument in arguments:
            assert pair.check(f"EXECUTE {domain} ('{argument}')"), pair.tally.differences
            assert bound(pair.ours, domain, argument.encode()) == bound(
                pair.theirs, domain, argument.encode()
            )
    assert pair.check("EXECUTE amount (1.005)"), pair.tally.differences
    for peer in (pair.ours, pair.theirs):
        assert bound(peer, "amount", BINARY_AMOUNT, binary=True) == b"1.01"


def test_a_parameter_without_a_type_takes_the_domain_that_it_is_cast_or_assigned_to(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    pair.check(DOMAINS)
    for domain, arguments in ARGUMENTS.items():
        pair.check(f"CREATE TABLE t (id int PRIMARY KEY, value {domain}, note text)")
        for number, text in enumerate(
            [
                f"SELECT $1::{domain}::text",
                f"SELECT $1::{domain}::text, $1::text",
                f"SELECT $1::text, $1::{domain}::text",
                f"SELECT $1::{domain}::text WHERE false",
                f"INSERT INTO t VALUES (1, $1::{domain}) ON CONFLICT DO NOTHING",
                "INSERT INTO t VALUES (2, $1) ON CONFLICT (id) DO UPDATE SET note = $1::text",
                "INSERT INTO t SELECT 3, $1 ON CONFLICT (id) DO UPDATE SET value = $1",
                "UPDATE t SET value = $1 WHERE id = 2",
                "UPDATE t SET value = $1 WHERE id = 3 AND value <> $1",
                "UPDATE t SET value = $1 WHERE false",
            ]
        ):
            pair.check(f"PREPARE {domain}{number} AS {text}")
            for argument in arguments:
                for statement in (
                    Statement(text, parameters=[argument]),
                    f"EXECUTE {domain}{number} ('{argument}')",
                ):
                    pair.check(statement)
                    pair.check("SELECT id, value::text, note FROM t ORDER BY id")
        pair.check("DROP TABLE t")
    assert not pair.tally.differences and not pair.tally.refusals
    assert {"00000", "22001", "22003", "23514"} == set(pair.tally.states)


def test_literals_that_vary_are_still_cast(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    assert pair.check(DOMAINS)
    for number in range(5):
        assert pair.check(f"SELECT '{number}bcd'::code::text"), pair.tally.differences


def test_an_argument_meets_the_newest_constraints_of_its_domain(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    assert pair.check(f"{DOMAINS}; CREATE TABLE t (value amount)")
    assert pair.check("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    for conninfo in (lone_node.conninfo(), postgres):
        sql(conninfo, "ALTER DOMAIN amount DROP CONSTRAINT amount_check")
    assert pair.check(Statement("INSERT INTO t VALUES ($1)", parameters=["-1"])), pair.tally.differences


def test_a_statement_whose_domain_is_gone_has_drivers_prepare_it_again(lone_node):
    ours = Peer(lone_node.conninfo())
    ours.run("CREATE DOMAIN fee AS numeric(12, 2); CREATE TABLE t (fee fee)")
    ours.run("PREPARE pay AS INSERT INTO t VALUES ($1)")
    assert ours.run("ALTER TABLE t ALTER fee TYPE numeric(12, 4); DROP DOMAIN fee").state == "00000"
    refusal = ours.run("EXECUTE pay (1.005)")
    assert (refusal.state, refusal.message) == ("0A000", "cached plan must not change result type")
