"""A link that passes heartbeats, but no log."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually, sql

from tests.torture.links import relayed_links

RECEIPT = "INSERT INTO receipts SELECT string_agg(md5(n::text), '') FROM generate_series(1, 5000) n"


def drop_large_packets_from_n1(shard, links, calls):
    """Only on the connections that `calls` names, by who opens them."""
    addresses = {node["name"]: node["peer_address"].split(":") for node in shard.status()["nodes"]}
    for name, callees in calls.items():
        routes = [
            f"{callee}={links.route(name, callee, (addresses[callee][0], int(addresses[callee][1])))}"
            for callee in callees
        ]
        shard.run("cluster", "stop", name)
        shard.run("cluster", "start", name, "--set", f"peer_routes={','.join(routes)}")
        eventually(f"{name} serves", lambda name=name: shard.node(name)["state"] in ("primary", "standby"))
    eventually(
        "n1 leads again",
        lambda: (
            shard.run("switchover", "--to", "n1", check=False).returncode == 0
            or shard.status()["primary"] == "n1"
        ),
    )
    shard.await_state("n1", "primary")
    shard.await_sync_set("n2", "n3")
    for name in ("n2", "n3"):
        links.drop_packets_over(("n1", name), 4000)


@pytest.mark.parametrize("own_calls", [{"n1": ["n2", "n3"]}, {}], ids=["every call", "the standbys calls"])
def test_a_primary_whose_log_reaches_nobody_gives_way(shard, own_calls):
    shard.run("pause")
    shard.sql("CREATE TABLE receipts (body text)")
    with relayed_links() as links, ThreadPoolExecutor() as pool:
        drop_large_packets_from_n1(shard, links, {"n2": ["n1"], "n3": ["n1"]} | own_calls)
        pool.submit(sql, shard.conninfo("n1"), RECEIPT)
        try:
            shard.run("resume")
            assert shard.primary(other_than="n1") in ("n2", "n3")
        finally:
            shard.kill("n1")


def test_status_says_that_commits_wait_where_no_node_can_take_over(shard):
    shard.run("pause")
    shard.sql("CREATE TABLE receipts (body text)")
    with relayed_links() as links, ThreadPoolExecutor() as pool:
        drop_large_packets_from_n1(shard, links, {"n2": ["n1"], "n3": ["n1"]})
        shard.run("node", "remove", "n3")
        pool.submit(sql, shard.conninfo("n1"), RECEIPT)
        try:
            eventually("it says so", lambda: "n1 has saved nothing for" in shard.run("status").stdout)
        finally:
            shard.kill("n1")
