"""The one way to give a shard a member that saves writes although no standby has heard of it."""

import subprocess

from harness import PROGRAM


def add_behind_the_standbys_backs(shard, name, replaced, env=None):
    """`node add` refuses that. So `node replace` is begun, and interrupted before it removes `replaced`."""
    assert "a standby must witness" in shard.refusal("node", "add", name)  # That leaves its settings.
    words = [PROGRAM, "node", "replace", replaced, "--config", shard.dir / f"{name}.toml"]
    with subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True) as command:
        said = command.stdout.readline()
        command.kill()
    assert f"{name} is registered" in said
    shard.run("cluster", "start", name, env=env)
    shard.await_sync_set(name)
