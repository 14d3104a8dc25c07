"""Open bugs of a node's copy that is started by mistake."""

from harness import eventually
from known_issues import known_issue, shows_the_bug


@known_issue(
    "a copy of a single node leads in its place, after that has crashed with writes that were not archived"
)
def test_a_copy_of_a_crashed_single_node_does_not_lead_at_its_address(lone_node):
    lone_node.sql("CREATE TABLE payments (id int)")
    lone_node.await_archive()
    lone_node.snapshot("n1", "copy")
    (lone_node.dir / "repo").rename(lone_node.dir / "disk")
    lone_node.sql("INSERT INTO payments VALUES (1)")
    lone_node.kill("n1")
    lone_node.await_state("n1", "down")
    lone_node.run("cluster", "stop", "n1")
    (lone_node.dir / "disk").rename(lone_node.dir / "repo")
    (lone_node.dir / "n1").rename(lone_node.dir / "newest")
    (lone_node.dir / "copy").rename(lone_node.dir / "n1")
    lone_node.run("cluster", "start", "n1")
    eventually("a decision", lambda: lone_node.status()["primary"] or "older copy" in lone_node.reason("n1"))
    with shows_the_bug():
        assert not lone_node.status()["primary"] or lone_node.sql("SELECT id FROM payments") == [(1,)]
