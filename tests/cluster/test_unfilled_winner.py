"""Nodes that lack pages lose the repository that has them, beside a node that is whole."""

from harness import STEADY, eventually


def restored_with_only_n3_whole(lone_node, new_shard, monkeypatch, *settings):
    lone_node.sql(
        "CREATE TABLE t AS SELECT repeat(md5(n::text), 30) AS note FROM generate_series(1, 20000) n"
    )
    lone_node.run("backup", "create")
    lone_node.down()
    repo = lone_node.dir / "repo"
    monkeypatch.setenv("TIDELINE_FAULTS", "fill.batch=fail")
    shard = new_shard("new").up("--from-repo", repo, "--on-demand", settings=settings)
    monkeypatch.delenv("TIDELINE_FAULTS")
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3")
    eventually("n3 is whole", lambda: shard.node("n3")["absent_bytes"] == 0)
    shard.await_state("n3", "standby")
    return shard, repo


def test_they_get_their_pages_from_it(lone_node, new_shard, monkeypatch):
    shard, repo = restored_with_only_n3_whole(lone_node, new_shard, monkeypatch)
    repo.rename(repo.with_name("gone"))
    eventually("all are whole", lambda: all(n.get("absent_bytes") == 0 for n in shard.status()["nodes"]))
    shard.run("status", "--wait", "90s")
    assert shard.sql("SELECT count(*) FROM t", node="n2") == [(20000,)]


def test_they_get_their_pages_from_it_if_the_repository_is_damaged(lone_node, new_shard, monkeypatch):
    shard, repo = restored_with_only_n3_whole(lone_node, new_shard, monkeypatch)
    for piece in repo.glob("backups/*/pages/*"):
        piece.write_bytes(bytes(piece.stat().st_size))
    eventually("all are whole", lambda: all(n.get("absent_bytes") == 0 for n in shard.status()["nodes"]))
    shard.run("status", "--wait", "90s")
    assert shard.sql("SELECT count(*) FROM t", node="n2") == [(20000,)]


def test_a_whole_node_takes_over_from_it(lone_node, new_shard, monkeypatch):
    shard, repo = restored_with_only_n3_whole(lone_node, new_shard, monkeypatch, STEADY, "edit_memory=1MiB")
    eventually(
        "n3 leads", lambda: shard.run("switchover", "--to", "n3", check=False) and shard.primary() == "n3"
    )
    shard.await_sync_set("n1", "n2")
    repo.rename(repo.with_name("gone"))
    shard.sql("UPDATE t SET note = repeat(md5(note), 30)")

    timeline = shard.status()["timeline"]
    shard.kill("n3")
    eventually("another has won", lambda: shard.status()["timeline"] > timeline)
    shard.run("cluster", "start", "n3")
    assert shard.primary() == "n3"
    shard.sql("INSERT INTO t VALUES ('new')")
