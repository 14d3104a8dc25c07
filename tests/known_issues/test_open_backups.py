"""Open bugs of kept backups."""

import harness
from known_issues import known_issue, shows_the_bug


@known_issue("0.5.0 says that it has released a backup that 0.6.0 keeps, but that stays kept")
def test_the_last_release_releases_a_kept_backup_or_refuses(lone_node):
    kept = lone_node.json("backup", "create")["id"]
    lone_node.run("backup", "keep", kept)
    with harness.running_release("0.5.0"):
        release = lone_node.run("backup", "keep", kept, "--release", check=False)
    with shows_the_bug():
        assert release.returncode != 0 or "kept by hand" not in lone_node.run("backup", "list").stdout
