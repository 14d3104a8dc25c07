"""The example alert rules, judged by promtool on metrics that are scraped from a shard in each bad state."""

import re
import signal
import subprocess
import time
import urllib.request

import psycopg
import pytest
import yaml
from harness import NO_HTTP_ANSWER, ROOT, Payments, eventually, require_tool

RULES = ROOT / "docs/examples/alerts.yml"
MINUTES = 300  # Longer than any rule waits.
FILL = "INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 20000)"


class Monitor:
    def __init__(self, shard, folder):
        self.folder, self.promtool = folder, require_tool("promtool")
        self.targets = [node["admin_address"] for node in shard.status()["nodes"]]
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        token = (shard.dir / "secrets/monitor_token").read_text().strip()
        self.opener.addheaders = [("Authorization", f"Bearer {token}")]

    def scrape(self):
        """Every series, with what Prometheus adds. Times count from now, as promtool's clock starts at 0."""
        samples = {}
        for target in self.targets:
            labels = f'job="tideline",instance="{target}"'
            try:
                text = self.opener.open(f"http://{target}/metrics", timeout=3).read().decode()
            except NO_HTTP_ANSWER:
                text = ""
            samples[f"up{{{labels}}}"] = float(bool(text))
            for name, own, value in re.findall(r"^(\w+)\{(.*)\} (\S+)$", text, re.MULTILINE):
                origin = time.time() if name.endswith("_timestamp_seconds") else 0
                samples[f"{name}{{{own},{labels}}}"] = float(value) - origin
        return samples

    def shows(self, pattern, holds=lambda value: value == 1):
        def matching():
            samples = self.scrape()
            found = any(re.match(pattern, series) and holds(value) for series, value in samples.items())
            return found and samples

        return eventually(pattern, matching)

    def expect(self, alerts, samples, growth=None, minutes=MINUTES):
        """Exactly these fire if the state lasts. `growth` has a series gain as much again each minute."""

        def values(series, value):
            if value == float("inf"):
                return " ".join(["+Inf"] * (minutes + 1))
            return f"{value:f}+{(growth or {}).get(series, 0):f}x{minutes}"

        # The forecast depends on what else uses this machine's disk, so it is judged only where expected.
        ignored = "" if "DiskFillsSoon" in alerts else "Tideline(DiskFillsSoon|StandbyFillsDisks)"
        check = {
            "expr": f'group by (alertname) (ALERTS{{alertstate="firing", alertname!~"{ignored}"}})',
            "eval_time": f"{minutes}m",
            "exp_samples": [{"labels": f'{{alertname="Tideline{name}"}}', "value": 1} for name in alerts],
        }
        inputs = [{"series": series, "values": values(series, value)} for series, value in samples.items()]
        test = {"interval": "1m", "input_series": inputs, "promql_expr_test": [check]}
        file = self.folder / "rules-test.yml"
        file.write_text(yaml.safe_dump({"rule_files": [str(RULES)], "tests": [test]}))
        done = subprocess.run([self.promtool, "test", "rules", file], capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr


def growth_of(name, earlier, later):
    return {series: later[series] - value for series, value in earlier.items() if series.startswith(name)}


@pytest.fixture
def watched(new_shard, folder):
    """Makes a healthy shard with a backup, and its monitor."""

    def make(*settings):
        shard = new_shard().up(settings=["backup_at=00:00", *settings])
        monitor = Monitor(shard, folder)
        shard.sql("CREATE TABLE receipts (body bytea)")
        monitor.shows("tideline_last_backup", lambda age: age > -3600)
        return shard, monitor

    return make


def test_every_rule_is_tested_here_and_has_a_runbook():
    runbooks = (ROOT / "docs/monitoring.md").read_text()
    tests = "".join(
        (ROOT / f"tests/cluster/test_{name}.py").read_text()
        for name in ("alerts", "health", "limping", "mending", "diagnosis")
    )
    for rule in yaml.safe_load(RULES.read_text())["groups"][0]["rules"]:
        assert f"### {rule['alert']}\n" in runbooks
        assert f'"{rule["alert"].removeprefix("Tideline")}"' in tests


def test_a_healthy_shard_is_quiet_until_its_backup_is_old(watched):
    _, monitor = watched()
    monitor.expect([], monitor.scrape())
    monitor.expect(["BackupTooOld"], monitor.scrape(), minutes=27 * 60)


def test_a_shard_that_never_had_a_backup(shard, folder):
    monitor = Monitor(shard, folder)
    monitor.expect(["BackupTooOld"], monitor.shows("tideline_last_backup", lambda _: True))


def test_a_replication_slot_without_a_reader_is_at_last_lost(watched):
    shard, monitor = watched("slot_log_limit=16MiB")
    shard.sql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    monitor.expect(["SlotBehind"], monitor.shows("tideline_slot_active", lambda value: value == 0))
    shard.sql(FILL)
    monitor.expect(["SlotLost"], monitor.shows('tideline_concern.*kind="slot_lost"'))


def test_a_subscription_without_its_publisher(watched, folder):
    shard, monitor = watched()
    shard.sql(f"CREATE SUBSCRIPTION s CONNECTION 'host={folder}/nobody' PUBLICATION p WITH (connect = false)")
    shard.sql("ALTER SUBSCRIPTION s ENABLE")
    monitor.expect(["SubscriptionStopped"], monitor.shows('tideline_concern.*kind="subscription_stopped"'))


def test_nodes_are_lost_one_after_another(watched):
    shard, monitor = watched()
    shard.kill("n3")
    monitor.expect(["StandbyDown"], monitor.shows("tideline_standby_connected", lambda value: value == 0))
    shard.kill("n2")
    samples = monitor.shows("tideline_sync_standbys_connected", lambda value: value == 0)
    monitor.expect(["StandbyDown", "NoSyncStandby"], samples)
    shard.kill("n1")
    shard.await_state("n1", "down")
    monitor.expect(["NoNodeAnswers"], monitor.scrape())


def test_a_paused_shard_loses_its_primary(watched):
    shard, monitor = watched()
    shard.run("pause")
    monitor.expect(["FailoverPaused"], monitor.scrape())
    shard.kill("n1")
    shard.await_state("n1", "down")
    monitor.expect(["FailoverPaused", "NoPrimary"], monitor.scrape())


def test_a_shard_that_follows_loses_its_repository(shard, new_shard, folder):
    shard.await_archive()
    monitor = Monitor(new_shard("far").up("--follow", shard.dir / "repo", standbys=0), folder)
    monitor.expect([], monitor.shows("tideline_follow_stalled", lambda value: value == 0))
    monitor.shows("tideline_follow_lag_seconds", lambda value: value < 120)
    (shard.dir / "repo").rename(shard.dir / "repo-away")
    monitor.expect(["FollowerBehind"], monitor.shows("tideline_follow_stalled"))


def test_etcd_is_lost(watched):
    shard, monitor = watched()
    shard.kill("etcd")
    monitor.shows("tideline_etcd_degraded")
    for number in (1, 2, 3):
        samples = monitor.shows(f'tideline_etcd_reachable.*"n{number}"', lambda value: value == 0)
    monitor.expect(["EtcdUnreachable"], samples)


def test_a_member_of_etcd_is_lost(new_shard, folder):
    shard = new_shard().up(settings=["backup_at=00:00"])
    endpoint = re.search(r'etcd_endpoints = \["(.*):(\d+)"', (shard.dir / "shard.toml").read_text())
    unused = f"{endpoint[1]}:{int(endpoint[2]) - 1}"  # One of this shard's own ports.
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3", "--set", f"etcd_endpoints={unused},{endpoint[1]}:{endpoint[2]}")
    shard.await_state("n3", "standby")
    monitor = Monitor(shard, folder)
    monitor.shows("tideline_last_backup", lambda age: age > -3600)
    monitor.expect(["EtcdDegraded"], monitor.shows("tideline_etcd_degraded"))
    assert any(f"{unused} does not answer (seen by n3)" in each for each in shard.status()["problems"])


def test_the_repository_is_lost(watched):
    shard, monitor = watched()
    (shard.dir / "repo").rename(shard.dir / "repo-away")
    shard.sql(Payments.TABLE)
    earlier = monitor.shows("tideline_archive_failing")
    time.sleep(1)
    later = monitor.scrape()
    monitor.expect(["ArchiveLate"], later, growth_of("tideline_archive_delay", earlier, later))


def test_the_second_repository_is_lost(watched, folder):
    shard, monitor = watched(f"second_repo={folder / 'far'}")
    eventually("it has the backup", lambda: list(folder.glob("far/backups/*/outcome")))
    (folder / "far").rename(folder / "far-away")
    shard.sql(Payments.TABLE)
    monitor.shows("tideline_second_repo_delay", lambda seconds: seconds > 0)
    monitor.expect(["SecondRepositoryLate"], monitor.shows("tideline_second_repo_failing"))


def test_the_repository_loses_an_object(watched):
    shard, monitor = watched()
    next(shard.dir.glob("repo/backups/*/pages/*")).unlink()
    monitor.expect(["RepositoryDamaged", "BackupTooOld"], monitor.shows("tideline_backups_broken"))


def test_a_standby_falls_behind(watched):
    shard, monitor = watched("failover_timeout=1min")  # A frozen standby stays connected for three.
    shard.await_replay()
    shard.signal("n3", signal.SIGSTOP)
    earlier = monitor.scrape()
    shard.sql(FILL)
    later = monitor.scrape()
    shard.signal("n3", signal.SIGCONT)
    monitor.expect(["StandbyLagging"], later, growth_of("tideline_standby_lag", earlier, later))


def test_a_dead_standby_fills_the_log(watched):
    shard, monitor = watched("log_limit=64MiB")
    shard.kill("n3")
    shard.sql(Payments.TABLE)
    with Payments(shard.conninfo()):
        samples = monitor.shows("tideline_seconds_until_full", lambda seconds: seconds < 4 * 3600)
    monitor.expect(["StandbyDown", "DiskFillsSoon", "StandbyFillsDisks"], samples)
    with pytest.raises(psycopg.errors.DiskFull):
        for _ in range(10):
            shard.sql(FILL)
    monitor.expect(["StandbyDown", "WritesRefused"], monitor.shows("tideline_refusing_writes"))


def test_a_node_finds_damage(watched):
    shard, monitor = watched()
    shard.sql(FILL)
    shard.await_replay()
    shard.run("cluster", "stop", "n3")
    for segment in (shard.dir / "n3/log").iterdir():
        segment.write_bytes(b"!" * segment.stat().st_size)
    shard.run("cluster", "start", "n3")
    monitor.expect(["NodeUnusable", "StandbyDown"], monitor.shows('tideline_state.*"unusable"'))
