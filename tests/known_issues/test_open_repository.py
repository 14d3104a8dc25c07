"""Open bugs of backups and the archive."""

from harness import position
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
