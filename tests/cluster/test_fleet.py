"""What one operator needs for many shards: restarts in turn, and one look at all."""

import json
import shlex

import pytest
from harness import PROGRAM, STEADY, Payments, eventually, running_release, tideline
from real_shard import Machines

from tests.cluster.test_upgrade import LAST_RELEASE

NODES = ("n1", "n2", "n3")


def hook_for(shard, after="true"):
    """Kills the node, so that no primary can hand over by itself."""
    program, place = shlex.quote(str(PROGRAM)), shlex.quote(str(shard.dir))
    return f"""set -e; cd {place}
        echo "$TIDELINE_SHARD $TIDELINE_NODE $TIDELINE_HOST" >> turns
        {program} status --dir . --json > "before-$TIDELINE_NODE.json"
        kill -KILL "$(head -1 "$TIDELINE_NODE.pid")"
        {program} cluster start "$TIDELINE_NODE" --dir .
        {after}"""


def turns(shard):
    return [line.split()[1] for line in (shard.dir / "turns").read_text().splitlines()]


def test_nodes_restart_in_turn_under_load(steady_shard):
    shard = steady_shard
    shard.sql(Payments.TABLE)
    first, pids = shard.primary(), {shard.pid(name) for name in NODES}
    with Payments(shard.conninfo()) as payments:
        shard.run("restart", "--hook", hook_for(shard), env={"TIDELINE_NODE": "inherited"})
        payments.await_more()
    payments.check(shard.conninfo())
    assert sorted(turns(shard)) == list(NODES) and not pids & {shard.pid(name) for name in NODES}
    assert (shard.dir / "turns").read_text().endswith(f"main {first} 127.0.0.1\n")
    for name in NODES:
        assert json.loads((shard.dir / f"before-{name}.json").read_text())["primary"] != name


def test_a_restart_stops_at_the_first_trouble(steady_shard):
    shard = steady_shard
    primary, (one, other) = shard.primary(), shard.standbys()
    said = shard.refusal("restart", "--hook", hook_for(shard, after="exit 7"))
    assert "status 7" in said and f"--only {one} --only {other} --only {primary}" in said

    stop = shlex.join([str(PROGRAM), "cluster", "stop", other, "--dir", "."])
    assert f"{other} is down" in shard.refusal("restart", "--hook", hook_for(shard, after=stop))
    assert "no node was restarted" in shard.refusal("restart", "--hook", hook_for(shard))
    assert turns(shard) == [one, one]

    shard.run("cluster", "start", other)
    shard.run("restart", "--hook", hook_for(shard), "--only", other)
    assert turns(shard) == [one, one, other] and shard.primary() == primary


def test_it_upgrades_a_shard_of_the_last_release_under_load(new_shard):
    with running_release(LAST_RELEASE):
        shard = new_shard().up(standbys=3, settings=[STEADY])
        shard.sql(Payments.TABLE)
    assert "has no --drain" in shard.refusal("restart", "--hook", hook_for(shard), "--drain", "1min")
    assert not (shard.dir / "turns").exists()
    with Payments(shard.conninfo()) as payments:
        shard.run("restart", "--hook", hook_for(shard))
        payments.await_more()
    payments.check(shard.conninfo())
    assert len(turns(shard)) == 4
    assert LAST_RELEASE not in {shard.node(name)["version"] for name in turns(shard)}


def test_a_hook_that_hangs_or_restarts_nothing_is_trouble(lone_node):
    for hook, words in {"true": "has not restarted n1", "sleep 600": "took too long"}.items():
        command = ("restart", "--hook", hook, "--timeout", "1s")
        eventually(words, lambda words=words, command=command: words in lone_node.refusal(*command))
    assert "no node n9" in lone_node.refusal("restart", "--hook", "true", "--only", "n9")
    lone_node.run("restart", "--hook", hook_for(lone_node))


@pytest.mark.parametrize("machines", [[STEADY]], indirect=True)
def test_a_dead_shard_of_the_same_etcd_is_marked(machines, folder, spawn):
    secrets = machines.kit / "secrets"
    files = {"ca": "ca.crt", "cert": "tls.crt", "key": "tls.key"}
    other = Machines(folder, spawn, "other", [f"etcd_{use}_file={secrets / f}" for use, f in files.items()])
    etcd = f"https://127.0.0.1:{machines.port('n1') + 3}"
    tideline(*other.init, "--repo", folder / "other-repo", "--etcd", etcd)
    tideline("init", "--out", other.kit, "--register")
    for node in NODES:
        other.install(node)
        other.start(node, "serve")
    other.run("status", "--wait", "90s")

    def verdict(*flags):
        return [(line["dead"], line["serving"]) for line in machines.json("status", "--all", *flags)]

    also = ("--also", other.kit / "shard.toml")
    eventually("both live", lambda: verdict() == verdict(*also) == [(False, 3), (False, 3)])
    other.run("pause")
    other.power_off(other.status()["primary"])
    eventually("one has only standbys", lambda: verdict() == verdict(*also) == [(False, 3), (True, 2)])
    assert "DEAD" in machines.run("status", "--all").stdout.splitlines()[2]


def test_a_fleet_restarts_shard_by_shard_and_stops_at_one_that_is_not_well(new_shard, folder):
    fleet = folder / "the fleet"
    fleet.mkdir()
    (fleet / "notes.txt").touch()
    (fleet / "empty").mkdir()
    shards = {name: new_shard(name).up(standbys=1, settings=[STEADY, f"shard={name}"]) for name in "abc"}
    for name, shard in shards.items():
        (fleet / name).symlink_to(shard.dir)
    hooks = "".join(f"{name}) {hook_for(shard)};; " for name, shard in shards.items())
    restart = ("restart", "--fleet", fleet, "--hook", f'case "$TIDELINE_SHARD" in {hooks}esac')

    def restarts():
        return [len(turns(shard)) if (shard.dir / "turns").exists() else 0 for shard in shards.values()]

    shards["b"].run("cluster", "stop", "n2")
    lines = json.loads(tideline("status", "--fleet", fleet, "--json").stdout)
    assert [(line["shard"], line["serving"]) for line in lines] == [("a", 2), ("b", 1), ("c", 2)]
    stopped = tideline(*restart, check=False)
    assert stopped.returncode == 1 and "n2 is down" in stopped.stderr and "--from b" in stopped.stderr
    assert restarts() == [2, 0, 0]

    shards["b"].run("cluster", "start", "n2")
    tideline(*restart, "--from", "b")
    assert restarts() == [2, 2, 2]
    tideline(*restart, "--release", shards["a"].node("n1")["version"])
    assert restarts() == [2, 2, 2]
    assert "and not 9.9.9" in tideline(*restart, "--release", "9.9.9", check=False).stderr
    assert restarts() == [3, 2, 2]
    assert "no shard d" in tideline(*restart, "--from", "d", check=False).stderr
    assert "no folder in" in tideline("status", "--fleet", fleet / "empty", check=False).stderr
