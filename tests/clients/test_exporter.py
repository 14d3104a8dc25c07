"""Prometheus's exporter for PostgreSQL, with its default collectors."""

import shutil
import urllib.request

from harness import NO_HTTP_ANSWER, eventually, skip_without
from psycopg.conninfo import conninfo_to_dict

from bench.tools import free_ports

PROGRAM = "prometheus-postgres-exporter"


def test_every_default_collector_works_for_a_monitoring_role(lone_node, spawn, folder):
    if not shutil.which(PROGRAM):
        skip_without(PROGRAM)
    lone_node.sql(
        "CREATE USER exporter PASSWORD 'dummy' IN ROLE pg_monitor;"
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)"
    )
    node, port = conninfo_to_dict(lone_node.conninfo()), free_ports()
    source = f"postgresql://exporter:dummy@127.0.0.1:{node['port']}/{node['dbname']}?sslmode=disable"
    spawn("exporter", PROGRAM, f"--web.listen-address=127.0.0.1:{port}", env={"DATA_SOURCE_NAME": source})

    def scrape():
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return direct.open(f"http://127.0.0.1:{port}/metrics").read().decode().splitlines()
        except NO_HTTP_ANSWER:
            return None

    lines = eventually("the exporter answers", scrape)
    assert "level=error" not in (folder / "exporter.log").read_text()
    assert {"pg_up 1", "pg_exporter_last_scrape_error 0"} <= set(lines)
    collectors = [line for line in lines if line.startswith("pg_scrape_collector_success")]
    assert collectors and all(line.endswith(" 1") for line in collectors)
