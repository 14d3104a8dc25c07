"""What one operator needs for many shards: restarts in turn, one look at all, and new keys."""

import json
import shlex
import shutil
import signal
import ssl

import pytest
from harness import PROGRAM, STEADY, Payments, eventually, tideline
from real_shard import Machines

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
        done = machines.run("status", "--all", "--json", *flags, check=False)
        return done.returncode, [line["dead"] for line in json.loads(done.stdout)]

    also = ("--also", other.kit / "shard.toml")
    eventually("both live", lambda: verdict() == verdict(*also) == (0, [False, False]))
    other.power_off(*NODES)
    eventually("one is dead", lambda: verdict() == verdict(*also) == (1, [False, True]))
    done = machines.run("status", "--all", check=False)
    assert "DEAD" in done.stdout.splitlines()[2] and "other" in done.stderr


@pytest.mark.parametrize("machines", [[STEADY]], indirect=True)
def test_every_key_is_replaced_under_load(machines, folder):
    def keys():
        return {path.read_text() for path in machines.kit.rglob("*.key")}

    def install(node):
        for name in ("ca.crt", "tls.crt", "tls.key"):
            shutil.copy(
                machines.kit / "nodes" / node / "secrets" / name, machines.home / node / "etc/secrets"
            )
        machines.processes[node, "serve"].send_signal(signal.SIGHUP)
        machines.processes[node, "serve-etcd"].kill()
        machines.processes[node, "serve-etcd"].wait()
        machines.start(node, "serve-etcd")
        eventually("its etcd serves", lambda: machines.etcd_value(node, "shards"))

    old_keys, old_kit = keys(), shutil.copytree(machines.kit, folder / "old-kit")
    renew = ("certificates", "renew", "--new-keys")
    machines.sql(Payments.TABLE)
    with Payments(machines.conninfo()) as payments:
        for number in (1, 2, 3):
            said = eventually("the next round", lambda: machines.run(*renew, check=False).stdout)
            assert f"Round {number} of 3" in said
            for node in NODES:
                assert number == 3 or machines.refusal(*renew)
                install(node)
            assert number == 3 or "--new-keys" in machines.refusal("certificates", "renew")
            payments.await_more()
        eventually(
            "all reach etcd", lambda: all(n.get("etcd_error", 1) is None for n in machines.status()["nodes"])
        )
        machines.run("switchover")
        payments.await_more()
    payments.check(machines.conninfo())
    assert len(keys()) == len(old_keys) and not keys() & old_keys
    served = ssl.get_server_certificate(("127.0.0.1", machines.port("n1") + 2))
    assert served == (machines.kit / "nodes/n1/secrets/tls.crt").read_text()
    shutil.copy(machines.kit / "secrets/ca.crt", old_kit / "secrets")
    assert json.loads(tideline("status", "--json", "--config", old_kit / "shard.toml").stdout)["etcd_error"]
    machines.run("certificates", "renew")
