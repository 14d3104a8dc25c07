"""What is refused needlessly, late, or with the wrong code."""

import os

from harness import free_ports, set_flags
from known_issues import known_issue, shows_the_bug


@known_issue("a shard starts although its new second repository lacks the key that it needs")
def test_an_encrypted_shard_does_not_start_with_a_new_second_that_has_no_key(new_shard, folder):
    key = folder / "key"
    key.touch(0o600)
    key.write_text(os.urandom(32).hex())
    flags = set_flags(["cache_size=64MiB", f"repo_key_file={key}", f"second_repo={folder / 'far'}"])
    done = new_shard().run("cluster", "up", "--standbys", 0, "--port", free_ports(), *flags, check=False)
    assert done.returncode == 0 or "second_repo_key_file" in done.stderr, done.stderr
    assert not list(folder.glob("far/*"))
    with shows_the_bug():
        assert done.returncode != 0
