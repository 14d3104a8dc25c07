"""A real Prometheus that scrapes one shard, with the shipped rules. Only their waits are taken out."""

import json
import urllib.parse
import urllib.request

import yaml
from harness import NO_HTTP_ANSWER, ROOT, eventually, require_tool

from bench.tools import free_ports


class Prometheus:
    def __init__(self, shard, secrets, folder, spawn):
        self.shard, self.address = shard, f"127.0.0.1:{free_ports(1)}"
        home = folder / f"prometheus-{self.address}"
        home.mkdir()
        rules = yaml.safe_load((ROOT / "docs/examples/alerts.yml").read_text())
        for rule in rules["groups"][0]["rules"]:
            rule.pop("for", None)
        (home / "rules.yml").write_text(yaml.safe_dump(rules))
        job = {
            "job_name": "tideline",
            "authorization": {"credentials_file": str(secrets / "monitor_token")},
            "static_configs": [{"targets": [node["admin_address"] for node in shard.status()["nodes"]]}],
        }
        if "sslrootcert" in shard.conninfo():
            job |= {"scheme": "https", "tls_config": {"ca_file": str(secrets / "ca.crt")}}
        pace = {"scrape_interval": "500ms", "evaluation_interval": "200ms"}
        settings = {"global": pace, "rule_files": ["rules.yml"], "scrape_configs": [job]}
        (home / "prometheus.yml").write_text(yaml.safe_dump(settings))
        flags = [f"--config.file={home}/prometheus.yml", f"--storage.tsdb.path={home}/data"]
        spawn("prometheus", require_tool("prometheus"), *flags, f"--web.listen-address={self.address}")

    def ask(self, path):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return json.load(direct.open(f"http://{self.address}/api/v1/{path}"))["data"]
        except NO_HTTP_ANSWER:
            return None

    def value(self, expression):
        answer = self.ask("query?" + urllib.parse.urlencode({"query": expression}))
        return float(answer["result"][0]["value"][1]) if answer and answer["result"] else None

    def fires(self, alert):
        return self.value(f'ALERTS{{alertname="Tideline{alert}", alertstate="firing"}}') == 1

    def said(self, words):
        return any(words in problem for problem in self.shard.status()["problems"])

    def expect(self, alert, words):
        eventually(f"status says {words}", lambda: self.said(words))
        eventually(f"{alert} fires", lambda: self.fires(alert))

    def expect_no(self, alert, words):
        eventually("Prometheus scrapes", lambda: self.value("min(up)") == 1)
        eventually(f"status no longer says {words}", lambda: not self.said(words))
        eventually(f"{alert} ends", lambda: not self.fires(alert))
