"""Open bugs of prepared statements."""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness import connect
from known_issues import known_issue, shows_the_bug
from psycopg import pq


def errors_of_one_query(wire):
    wire.send_prepare(b"", b"SELECT * FROM accounts WHERE id = $1")
    wire.send_describe_prepared(b"")
    wire.send_query_prepared(b"", [b"1"])
    wire.pipeline_sync()
    errors = []
    while (result := wire.get_result()) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
        if result is not None and result.status == pq.ExecStatus.FATAL_ERROR:
            errors.append(result.error_field(pq.DiagnosticField.SQLSTATE))
    return errors


def errors_beside_migrations(shard):
    shard.sql("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
    shard.await_replay()
    standby, done, errors = shard.conninfo("n2"), threading.Event(), []

    def read():
        with connect(standby, autocommit=True) as session:
            session.pgconn.enter_pipeline_mode()
            while not done.is_set():
                errors.extend(errors_of_one_query(session.pgconn))
            session.pgconn.exit_pipeline_mode()

    with ThreadPoolExecutor() as pool, connect(shard.conninfo(), autocommit=True) as migration:
        readers = [pool.submit(read) for _ in range(2)]
        try:
            for _ in range(1000):
                migration.execute("ALTER TABLE accounts ADD note text")
                migration.execute("ALTER TABLE accounts DROP note")
                if errors:
                    break
        finally:
            done.set()
        for reader in readers:
            reader.result()
    return errors


@known_issue("on a standby, DDL between a statement's Describe and its Bind fails the query with 0A000")
def test_a_described_query_on_a_standby_outlasts_ddl(new_shard):
    errors = errors_beside_migrations(new_shard().up(standbys=1))
    with shows_the_bug():
        assert errors == []
