import signal

import psycopg
import pytest
from harness import connect, eventually
from postgres import postgres_program
from test_postgres_tools import run

LOCK = "SELECT pg_try_advisory_lock(42)"


def test_only_the_true_primary_grants_a_lock(new_shard):
    shard = new_shard().up()
    shard.run("pause")  # Only the freeze below is to move the role.
    old = shard.primary()
    with connect(shard.conninfo(eventually("a standby", shard.standbys)[0]), autocommit=True) as reader:
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            reader.execute(LOCK)
        reader.execute("SELECT pg_advisory_unlock_all()")  # Pools send it.

    with connect(shard.conninfo(old), autocommit=True) as late:
        # Its reads would need no further confirmation.
        late.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        shard.signal(old, signal.SIGSTOP)
        try:
            shard.run("resume")
            with connect(shard.conninfo(shard.primary(other_than=old)), autocommit=True) as holder:
                assert holder.execute(LOCK).fetchone() == (True,)
                late.pgconn.send_query(LOCK.encode())
                shard.signal(old, signal.SIGCONT)
                assert late.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
        finally:
            shard.signal(old, signal.SIGCONT)
            late.close()


def test_no_update_is_lost_under_either_kind_of_lock(folder, shard):
    shard.sql("CREATE TABLE counter (n int); INSERT INTO counter VALUES (0)")
    count = "SELECT n FROM counter \\gset\nUPDATE counter SET n = :n + 1;\n"
    (folder / "session").write_text(f"SELECT pg_advisory_lock(1);\n{count}SELECT pg_advisory_unlock(1);")
    (folder / "xact").write_text(f"BEGIN;\nSELECT pg_advisory_xact_lock(1);\n{count}COMMIT;")
    scripts = ["-f", folder / "session", "-f", folder / "xact"]
    run(postgres_program("pgbench"), "-n", "-c", 16, "-t", 50, *scripts, shard.conninfo())
    assert shard.sql("TABLE counter") == [(16 * 50,)]
