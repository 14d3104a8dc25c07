"""An argument for a parameter that is declared as a domain takes its precision or length, on both servers."""

import struct

from peers import Pair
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
