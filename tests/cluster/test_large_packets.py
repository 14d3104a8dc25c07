"""A link that passes heartbeats, but no log."""

from concurrent.futures import ThreadPoolExecutor

from harness import eventually, sql

from tests.torture.links import relayed_links

RECEIPT = "INSERT INTO receipts SELECT string_agg(md5(n::text), '') FROM generate_series(1, 5000) n"


def test_a_primary_whose_log_reaches_nobody_gives_way(shard):
    shard.run("pause")
    shard.sql("CREATE TABLE receipts (body text)")
    addresses = {node["name"]: node["peer_address"].split(":") for node in shard.status()["nodes"]}
    with relayed_links() as links, ThreadPoolExecutor() as pool:
        for name, callees in (("n2", ["n1"]), ("n3", ["n1"]), ("n1", ["n2", "n3"])):
            routes = [
                f"{callee}={links.route(name, callee, (addresses[callee][0], int(addresses[callee][1])))}"
                for callee in callees
            ]
            shard.run("cluster", "stop", name)
            shard.run("cluster", "start", name, "--set", f"peer_routes={','.join(routes)}")
            eventually(
                f"{name} serves", lambda name=name: shard.node(name)["state"] in ("primary", "standby")
            )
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
        pool.submit(sql, shard.conninfo("n1"), RECEIPT)
        try:
            shard.run("resume")
            assert shard.primary(other_than="n1") in ("n2", "n3")
        finally:
            shard.kill("n1")
