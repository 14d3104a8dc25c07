"""Open bugs of reading the past."""

import psycopg
from harness import STEADY, connect, eventually, position
from known_issues import known_issue, shows_the_bug


@known_issue("the commits just before a rollback's target are listed only from log that the node still has")
def test_the_last_commits_that_a_rollback_kept_can_be_read(new_shard):
    shard = new_shard().up(settings=["history_window=1h", "redo_time=1s", STEADY])
    eventually("the window opens", lambda: shard.status()["history"])
    shard.sql("CREATE TABLE payments (id int); CREATE TABLE bulk (note text)")
    shard.run("backup", "create")
    with connect(shard.conninfo(), autocommit=True) as session:
        session.execute("INSERT INTO payments VALUES (1)")
        [(target,)] = session.execute("SELECT pg_current_wal_lsn()::text")
    shard.sql("INSERT INTO bulk SELECT repeat(md5(n::text), 30) FROM generate_series(1, 20000) n")

    def is_deleted():
        shard.sql("INSERT INTO bulk SELECT repeat(md5(n::text), 30) FROM generate_series(1, 200) n")
        return all(int(file.stem, 16) > position(target) for file in shard.dir.glob("n?/log/*.log"))

    eventually("the nodes have deleted the target's log", is_deleted)
    shard.await_archive()
    shard.run("rollback", "--to-lsn", target, "--yes")
    shard.sql("INSERT INTO payments VALUES (2)")
    with connect(shard.conninfo(), autocommit=True) as session:
        try:
            session.execute("SELECT set_config('tideline.as_of', %s, false)", [target])
            seen = session.execute("SELECT id FROM payments").fetchall()
        except psycopg.errors.InvalidParameterValue as error:
            seen = str(error)
    with shows_the_bug():
        assert seen == [(1,)]
