"""What a client is told as its session ends is true of its last write."""

import pytest
from harness import eventually
from messages import FLUSH, SYNC, Wire, one_shot, query

PAY = "UPDATE account SET balance = balance - 30"
ACCOUNT = "CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100)"


@pytest.mark.parametrize(
    ("requests", "last_reply", "state", "balance"),
    [
        ([query(PAY)], "Z", "57P01", 70),
        ([one_shot(PAY) + SYNC], "Z", "57P01", 70),
        ([SYNC + SYNC, b"", query("BEGIN"), one_shot(PAY) + SYNC], "Z", "57P01", 100),
        ([query("BEGIN"), one_shot(PAY) + SYNC, one_shot("COMMIT") + FLUSH], "C", "08007", 70),
        ([SYNC + SYNC, b"", one_shot(PAY) + SYNC], "Z", "08007", 70),
    ],
    ids=["query", "one Sync", "open", "Sync to come", "second Sync to come"],
)
def test_a_farewell_cannot_pass_for_the_refusal_of_a_saved_commit(
    lone_node, requests, last_reply, state, balance
):
    lone_node.sql(ACCOUNT)
    for attempt in range(1, 100):
        with Wire(lone_node.conninfo()) as payer:
            for request in requests[:-1]:
                payer.ask(request)
            payer.ask(requests[-1], until=last_reply)
            lone_node.sql("SELECT pg_terminate_backend(%s)", [payer.pid])
            farewell = payer.read()
        assert lone_node.sql("SELECT balance FROM account") == [(100 - attempt * (100 - balance),)]
        # A session that is ended before it has begun to read again only loses its connection.
        if farewell:
            break
    assert farewell == [("E", state)]


def test_a_row_count_inside_a_transaction_waits_for_its_proof(steady_shard):
    steady_shard.sql(ACCOUNT)
    with Wire(steady_shard.conninfo(steady_shard.primary())) as payer:
        payer.ask(query("BEGIN; SET statement_timeout = '2s'"))
        steady_shard.kill(*steady_shard.standbys())
        eventually("the standbys are gone", lambda: not steady_shard.standbys())
        assert payer.ask(query(f"{PAY} WHERE id = 1 AND balance >= 30")) == [("E", "08006")]
