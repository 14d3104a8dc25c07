"""A client that stops in the middle of a statement loses its locks to its timeouts."""

from harness import connect

STALLS = ("SELECT repeat('x', 1000) FROM generate_series(1, 1000000)", "COPY t FROM STDIN")


def test_timeouts_reach_a_client_that_neither_reads_nor_writes(lone_node):
    lone_node.sql("CREATE TABLE t (a int)")
    stalled = []
    for timeout in ("transaction_timeout", "statement_timeout"):
        for stall in STALLS:
            session = connect(lone_node.conninfo(), autocommit=True)
            session.execute("BEGIN; LOCK t IN ROW EXCLUSIVE MODE")
            session.pgconn.send_query(f"SET {timeout} = '2s'; {stall}".encode())
            session.pgconn.flush()
            stalled.append(session)
    with connect(lone_node.conninfo(), autocommit=True) as other:
        other.execute("SET lock_timeout = '30s'")
        assert other.execute("LOCK t; SELECT 1").statusmessage == "LOCK TABLE"
    for session in stalled:
        session.close()
