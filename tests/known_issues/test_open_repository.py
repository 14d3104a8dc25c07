"""Open bugs of backups and the archive."""

import contextlib

import harness
from harness import eventually, position
from known_issues import known_issue, shows_the_bug


@known_issue("where 0.3.0 has expired a quiet shard's log, a time before the next commit is refused")
def test_a_time_after_the_oldest_backup_restores_though_no_earlier_commit_is_left(lone_node):
    lone_node.sql("CREATE TABLE payments (id int)")
    for name in ("quiet", "spell"):
        lone_node.run("restore-point", name)
    start = position(lone_node.json("backup", "create")["start_lsn"])
    moment = lone_node.sql("SELECT clock_timestamp()")[0][0].isoformat()
    lone_node.sql("INSERT INTO payments VALUES (1)")
    lone_node.await_archive()
    lone_node.run("backup", "expire", "--keep", 1)
    lone_node.run("cluster", "stop", "n1")
    lone_node.run("restore", "--dry-run", "--to-time", moment)
    for chunk in lone_node.dir.glob("repo/log/*/*/*"):  # What 0.3.0 takes besides.
        if int(chunk.name.split("-")[1], 16) < start:
            chunk.unlink()
    with shows_the_bug():
        assert lone_node.run("restore", "--dry-run", "--to-time", moment, check=False).returncode == 0


@known_issue("0.2.1 restores a backup that leaves free pages out into an unusable node")
def test_the_oldest_release_refuses_a_newer_backup_or_serves_it(new_shard):
    with harness.running_release("0.4.0"):  # It does refuse the frames of later releases.
        lone_node = new_shard().up(standbys=0)
    lone_node.sql("CREATE TABLE job (k int); CREATE TABLE staging (k int PRIMARY KEY, note text)")
    lone_node.sql("INSERT INTO staging SELECT k, repeat('.', 200) FROM generate_series(1, 2000) k")
    with harness.connect(lone_node.conninfo()) as batch:
        batch.execute("BEGIN; INSERT INTO job VALUES (1)")
        lone_node.sql("DELETE FROM staging WHERE k > 3")
        lone_node.sql("DROP TABLE staging")
        whole = lone_node.json("backup", "create")["bytes_read"]
        with contextlib.suppress(AssertionError):
            eventually("pages are free", lambda: lone_node.json("backup", "create")["bytes_read"] < whole, 10)
        lone_node.down()
        batch.close()
    copy = new_shard("copy")
    with harness.running_release("0.2.1"):
        with contextlib.suppress(AssertionError):
            copy.up("--from-repo", lone_node.dir / "repo", standbys=0)
            eventually("it gives up", lambda: copy.node("n1")["state"] == "unusable", 10)
        with shows_the_bug():
            assert not (copy.dir / "n1.log").exists() or copy.node("n1")["state"] == "primary"
