"""Open bugs in which nothing that is left shows the last writes."""

import shutil

from harness import eventually, sql
from known_issues import known_issue, shows_the_bug
from unarchived_writes import TABLE, crash, repository_away


@known_issue("after a reboot, a single node leads on an older copy of all its machine's disks")
def test_a_single_node_notices_that_its_whole_machine_went_back(lone_node, run_dir):
    lone_node.sql(TABLE)
    lone_node.await_archive()
    marks = {file: file.read_bytes() for file in run_dir.glob("*.mark")}
    conninfo = lone_node.conninfo()
    with repository_away(lone_node, "older"):
        paid = sql(conninfo, "INSERT INTO payments DEFAULT VALUES RETURNING id")
        crash(lone_node, "n1")
    for file in run_dir.iterdir():
        file.unlink()
    for file, mark in marks.items():
        file.write_bytes(mark)
    shutil.rmtree(lone_node.dir / "n1")
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    lone_node.run("cluster", "start", "n1")
    eventually("a decision", lambda: lone_node.status()["primary"] or "older copy" in lone_node.reason("n1"))
    with shows_the_bug():
        assert not lone_node.status()["primary"] or lone_node.sql("SELECT id FROM payments") == paid


@known_issue("a single node that has moved needs an accepted loss, if etcd has lost its clean stop")
def test_a_single_node_that_stopped_cleanly_moves_without_its_etcd(lone_node, run_dir):
    lone_node.await_archive()
    lone_node.down()
    for file in run_dir.iterdir():
        file.unlink()
    shutil.copytree((lone_node.dir / "n1").rename(lone_node.dir / "left"), lone_node.dir / "n1")
    shutil.rmtree(lone_node.dir / "etcd")
    for name in ("etcd", "n1"):
        lone_node.run("cluster", "start", name)

    def recovered():
        done = lone_node.run("recover-etcd", check=False)
        return done.returncode == 0 or "another machine" in lone_node.reason("n1")

    eventually("the record is back", recovered)
    eventually("a decision", lambda: lone_node.status()["primary"] or "machine" in lone_node.reason("n1"))
    with shows_the_bug():
        assert lone_node.status()["primary"]
