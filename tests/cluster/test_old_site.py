"""A site that another has replaced stands down, and comes back by a rewind as that one's follower."""

import pytest
from harness import STEADY, Payments, eventually, position

ROWS = "SELECT id, amount FROM payments ORDER BY id"
NODES = ("n1", "n2")


@pytest.fixture
def sites(new_shard, folder):
    """Each archives to its own repository and to the other's. `west` follows `east`."""

    def site(name, other, *words):
        settings = [STEADY, "redo_time=200ms", f"second_repo={folder / other}-repo"]
        return new_shard(name).up(*words, folder / f"{name}-repo", standbys=1, settings=settings)

    east = site("east", "west", "--repo")
    east.sql(Payments.TABLE)
    east.sql("INSERT INTO payments SELECT -n, n FROM generate_series(1, 1000) AS n")
    east.run("backup", "create")
    goal = east.saved()
    eventually("it is in both", lambda: position(east.status()["second_repo"]["archived_lsn"]) >= goal)
    return east, site("west", "east", "--follow")


def await_same_rows(follower, primary):
    for name in NODES:
        eventually(f"{name} follows", lambda name=name: follower.sql(ROWS, node=name) == primary.sql(ROWS))


def await_fenced(site):
    eventually("it advises the way back", lambda: "tideline follow" in " ".join(site.status()["problems"]))
    for name in NODES:
        site.await_state(name, "catching_up")


def test_a_planned_move_there_and_back_loses_nothing(sites):
    old, new = sites
    assert "promote --planned" in old.refusal("follow")
    for first_id in (0, 10**6):
        with Payments(old.conninfo(), first_id) as payments:
            assert new.json("promote", "--planned", "--yes")["lacks_nothing"]
        payments.check(new.conninfo())
        await_fenced(old)
        assert "tideline follow" in old.refusal("failover", "--accept-data-loss", "--yes")
        new.await_archive()
        old.run("follow")
        for name in NODES:
            old.await_state(name, "standby")
        await_same_rows(old, new)
        old, new = new, old
    old.run("backup", "verify")


def test_a_lost_site_returns_by_rewind_and_lists_what_only_it_had(sites, folder):
    east, west = sites
    await_same_rows(west, east)
    (folder / "west-repo").rename(folder / "cut-off")
    east.sql("INSERT INTO payments VALUES (1, 111)")
    east.sql("UPDATE payments SET amount = 222 WHERE id = 1")
    east.sql("DELETE FROM payments WHERE id = -7")
    lost = east.saved()

    def log_is_deleted():
        east.sql("UPDATE payments SET amount = amount + 1 WHERE id < 0")
        return position(east.node("n1")["log"]["start_lsn"]) > lost

    eventually("only its pages and its own repository have those", log_is_deleted)
    east.kill(*NODES)
    (folder / "cut-off").rename(folder / "west-repo")
    (folder / "east-repo").rename(folder / "cut-off")
    assert not west.json("promote", "--yes")["lacks_nothing"]
    west.sql("INSERT INTO payments VALUES (1, 333)")

    (folder / "cut-off").rename(folder / "east-repo")
    assert "tideline follow" in east.refusal("cluster", "up")
    await_fenced(east)
    east.run("follow")
    await_same_rows(east, west)
    assert [east.node(name)["last_rejoin"]["method"] for name in NODES] == ["rewind", "rewind"]
    commits = [each["writes"] for each in east.json("discarded", "n1")["transactions"] if each["writes"]]
    assert [(write.get("before"), write.get("after")) for (write,) in commits[:3]] == [
        (None, "(id, amount)=(1, 111)"),
        ("(id, amount)=(1, 111)", "(id, amount)=(1, 222)"),
        ("(id, amount)=(-7, 7)", None),
    ]

    rows = west.sql(ROWS)
    east.run("promote", "--planned", "--yes")
    assert east.sql(ROWS) == rows
    east.run("cluster", "up")
    east.run("compare")
    east.await_archive()
    east.run("backup", "verify")


def test_a_site_that_was_cut_off_stands_down_once_the_new_one_reaches_its_repository(sites, folder):
    east, west = sites
    east.run("cluster", "down")
    east.run("cluster", "up", "--set", "second_repo=")
    (folder / "east-repo").rename(folder / "cut-off")
    west.run("promote", "--yes")
    west.sql("INSERT INTO payments VALUES (1, 333)")
    east.run("switchover")
    east.sql("INSERT INTO payments VALUES (2, 444)")

    (folder / "cut-off").rename(folder / "east-repo")
    await_fenced(east)
    fullest = east.json("follow")["longest_log"]
    await_same_rows(east, west)
    assert "(id, amount)=(2, 444)" in east.run("discarded", fullest).stdout
    west.run("backup", "create")
    west.run("backup", "verify")


def test_a_promotion_that_never_finishes_can_be_called_off(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.sql(Payments.TABLE)
    shard.await_archive()
    with Payments(shard.conninfo()) as payments:
        (shard.dir / "repo/fences").mkdir()
        (shard.dir / "repo/fences" / f"{1:016}").write_text("of a site that was lost just then")
        await_fenced(shard)
        shard.run("promote", "--yes")
        payments.await_more()
    payments.check(shard.conninfo())
    shard.run("backup", "create")
    shard.run("backup", "verify")


def test_a_planned_move_trusts_no_answer_to_an_earlier_fence(sites, folder):
    east, west = sites
    (folder / "west-repo/fences").mkdir()
    (folder / "west-repo/fences" / f"{1:016}").write_text("of a move that was interrupted")
    eventually("the old site answers", lambda: list(folder.glob("west-repo/fences/stopped-*")))
    assert "may have called off" in west.refusal("promote", "--planned", "--yes")
    assert not west.json("promote", "--yes")["lacks_nothing"]
