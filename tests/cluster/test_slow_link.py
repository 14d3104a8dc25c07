"""A link that is merely slow costs the time that its log needs, and little more."""

from harness import position, set_flags

from tests.torture.links import relayed_links

LINK = ("n1", "standbys")


def test_a_burst_of_log_is_not_sent_again_and_again(new_shard):
    shard = new_shard().up(standbys=2)
    shard.run("pause")
    shard.sql("CREATE TABLE bulk (id serial PRIMARY KEY, padding text)")
    standbys = shard.standbys()
    host, port = shard.node("n1")["peer_address"].split(":")
    with relayed_links() as links:
        links.throttle(LINK, 600_000)
        address = links.route("standbys", "n1", (host, int(port)))
        for name in standbys:
            shard.run("cluster", "stop", name)
            shard.run("cluster", "start", name, *set_flags([f"peer_routes=n1={address}"]))
            shard.await_state(name, "standby")
        before, carried = position(shard.status()["saved_lsn"]), links.carried(LINK)
        shard.sql("INSERT INTO bulk (padding) SELECT repeat('x', 1000) FROM generate_series(1, 2500)")
        copies = (links.carried(LINK) - carried) / (position(shard.status()["saved_lsn"]) - before)
    assert 1 <= copies < 2 * len(standbys)
