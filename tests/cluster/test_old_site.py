"""A site that another has replaced stands down, and comes back by a rewind as that one's follower."""

import pytest
from harness import STEADY, Payments, connect, eventually, position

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


def leave_only_a_fence(repository):
    """As a promotion does that gets no further."""
    (repository / "fences").mkdir()
    (repository / "fences" / f"{1:016}").write_text("a mark")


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
        leave_only_a_fence(shard.dir / "repo")
        await_fenced(shard)
        shard.run("promote", "--yes")
        payments.await_more()
    payments.check(shard.conninfo())
    shard.run("backup", "create")
    shard.run("backup", "verify")


def test_a_planned_move_trusts_no_answer_to_an_earlier_fence(sites, folder):
    east, west = sites
    leave_only_a_fence(folder / "west-repo")
    eventually("the old site answers", lambda: list(folder.glob("west-repo/fences/stopped-*")))
    assert "may have called off" in west.refusal("promote", "--planned", "--yes")
    assert not west.json("promote", "--yes")["lacks_nothing"]


def test_calling_off_without_the_repository_stops_a_site_that_was_promoted_at_its_second_try(sites, folder):
    east, west = sites
    leave_only_a_fence(folder / "west-repo")
    await_fenced(east)
    west.run("promote", "--yes")
    west.sql("INSERT INTO payments VALUES (1, 111)")
    west.await_archive()
    assert "tideline follow" in east.refusal("promote", "--yes", "--accept-data-loss")

    cut_off = [f"--set=repo={folder / 'nothing'}", f"--set=second_repo={folder / 'nothing-either'}"]
    assert "--accept-data-loss" in east.refusal("promote", "--yes", *cut_off)
    east.run("promote", "--yes", "--accept-data-loss", *cut_off)
    await_fenced(west)
    east.await_archive()
    fullest = west.json("follow")["longest_log"]
    assert "(id)=(1)" in west.run("discarded", fullest).stdout


def test_no_move_is_called_off_by_mistake(sites, folder):
    east, west = sites
    east.run("cluster", "down")
    east.run("cluster", "up", "--set", "second_repo=")
    leave_only_a_fence(folder / "east-repo")
    await_fenced(east)
    assert "tideline follow" in east.refusal("promote", "--planned", "--yes")

    (folder / "east-repo").rename(folder / "cut-off")
    west.run("promote", "--yes")
    west.await_archive()
    west.down()
    (folder / "cut-off").rename(folder / "east-repo")
    assert "tideline follow" in east.refusal("promote", "--yes", f"--set=second_repo={folder / 'west-repo'}")


def test_the_return_names_the_node_with_the_last_payments_and_not_an_earlier_primary(
    memory_dir, new_shard, folder
):
    east = new_shard("east").up(settings=[STEADY, f"second_repo={folder / 'west-repo'}"])
    east.sql(Payments.TABLE)
    goal = east.saved()
    eventually("it is in both", lambda: position(east.status()["second_repo"]["archived_lsn"]) >= goal)
    west = new_shard("west").up("--follow", folder / "west-repo", standbys=0)
    (folder / "west-repo").rename(folder / "cut-off")

    with connect(east.conninfo("n1"), autocommit=True) as unanswered:
        east.kill("n2", "n3")
        unanswered.pgconn.send_query(b"INSERT INTO payments SELECT -n, n FROM generate_series(1, 20000) n")
        eventually("n1 has a long tail", lambda: position(east.node("n1")["flushed_lsn"]) > goal + 100_000)
        east.kill("n1")
        unanswered.close()
    for name in ("n2", "n3"):
        east.run("cluster", "start", name, check=False)
    east.run("failover", "--yes", check=False)
    east.primary(other_than="n1")
    east.sql("INSERT INTO payments VALUES (1, 111)")
    east.kill("n2", "n3")

    (folder / "cut-off").rename(folder / "west-repo")
    west.run("promote", "--yes")
    west.await_archive()
    assert "tideline follow" in east.refusal("cluster", "up")
    eventually("all show their log", lambda: all(each.get("flushed_lsn") for each in east.status()["nodes"]))
    assert "(id, amount)=(1, 111)" in east.run("discarded", east.json("follow")["longest_log"]).stdout
