"""Open bugs of backups and restores."""

import shutil

from harness import tideline
from known_issues import known_issue, shows_the_bug


@known_issue("a restore that can reach only an old copy of the repository succeeds without the later commits")
def test_a_restore_with_nothing_but_an_old_copy_knows_what_it_lacks(lone_node, folder):
    lone_node.await_archive()
    lone_node.down()
    shutil.copytree(lone_node.dir / "repo", folder / "old")
    lone_node.run("cluster", "up")
    lone_node.sql("CREATE TABLE later (id int)")
    lone_node.await_archive()
    lone_node.down()
    shutil.rmtree(lone_node.dir / "repo")
    with shows_the_bug():
        assert tideline("restore", "--repo", folder / "old", "--dry-run", check=False).returncode != 0


@known_issue("a copy of whole machines that includes their memory expires the original's backups")
def test_a_copy_of_machines_with_their_memory_leaves_the_originals_backups(lone_node):
    own = lone_node.json("backup", "create")["id"]
    lone_node.down()
    # The original stays off. Its copy finds every disk and the memory as they were, as these processes do.
    lone_node.run("cluster", "up")
    lone_node.run("backup", "create")
    lone_node.run("backup", "expire", "--keep", 1, "--grace", "0s")
    left = [backup["id"] for backup in lone_node.json("backup", "list")]
    with shows_the_bug():
        assert own in left
