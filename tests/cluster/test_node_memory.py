"""A node stays within the memory that docs/getting-started.md#memory gives it."""

import contextlib

from harness import connect, eventually

from bench.tools import resident_memory


def test_idle_sessions_keep_no_stack_of_a_deep_call(lone_node):
    lone_node.sql("""CREATE FUNCTION depth(n int) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN IF n = 0 THEN RETURN 0; END IF; RETURN (SELECT depth(n - 1) + 1); END'""")
    pid, conninfo, count = lone_node.pid("n1"), lone_node.conninfo(), 100
    with contextlib.ExitStack() as pool:
        sessions = [pool.enter_context(connect(conninfo, autocommit=True)) for _ in range(count)]
        before = resident_memory(pid)
        for session in sessions:
            assert session.execute("SELECT depth(450)").fetchone() == (450,)
        eventually("each keeps under 1 MiB", lambda: (resident_memory(pid) - before) >> 20 < count)
