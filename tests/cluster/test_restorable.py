"""What `status` calls restorable is, and a restored folder keeps its target's state or says why not."""

import shutil

from harness import eventually, position


def mark(shard, *numbers):
    for number in numbers:
        shard.sql("INSERT INTO marks VALUES (%s)", [number])
        shard.await_archive()


def tally(repo):
    return max((int(path.name, 16) for path in repo.glob("tally/0*")), default=0)


def losses(shard):
    return [problem for problem in shard.status()["problems"] if "restores would fail" in problem]


def test_an_older_copy_of_the_repository_is_refused_until_accepted_and_then_filled(shard, new_shard, folder):
    repo = shard.dir / "repo"
    shard.sql("CREATE TABLE marks (id bigint PRIMARY KEY)")
    shard.run("backup", "create")
    mark(shard, 1)
    shard.run("cluster", "down")
    shutil.copytree(repo, folder / "older")
    shard.run("cluster", "up")
    mark(shard, 2)
    eventually("every node knows of a later tally", lambda: tally(repo) > tally(folder / "older") + 1)
    repo.rename(folder / "newer")
    (folder / "older").rename(repo)
    # What was logged before the swap may be reported as archived after it.
    logged = position(shard.status()["saved_lsn"])
    shard.sql("INSERT INTO marks VALUES (3)")
    eventually(
        "it is refused", lambda: any("an old copy" in problem for problem in shard.status()["problems"])
    )
    assert position(shard.status()["archived_lsn"]) <= logged
    shard.run("backup", "init")
    shard.await_archive()
    goal = position(shard.status()["archived_lsn"])

    def filled():
        restorable = shard.status()["restorable"]
        return restorable and position(restorable["to_lsn"]) >= goal

    eventually("the gap is filled", filled)
    copy = new_shard("copy").up("--from-repo", repo, standbys=0)
    assert copy.sql("SELECT id FROM marks ORDER BY id") == [(1,), (2,), (3,)]
    eventually("all is well", lambda: not losses(shard))


def test_what_no_node_can_put_back_is_reported(lone_node, folder):
    shard, repo = lone_node, lone_node.dir / "repo"
    shard.sql("CREATE TABLE marks (id bigint PRIMARY KEY)")
    backup = shard.json("backup", "create")["id"]
    mark(shard, 1, 2, 3)
    assert not losses(shard)

    piece = next((repo / "backups" / backup / "pages").iterdir())
    piece.rename(folder / "piece")
    assert piece.name in losses(shard)[0]
    (folder / "piece").rename(piece)
    eventually("all is well", lambda: not losses(shard))

    shard.run("cluster", "stop", "n1")
    chunk = sorted(repo.glob("log/*/*/*"))[-2]
    chunk.unlink()
    assert chunk.name[:16] in losses(shard)[0]
    assert position(shard.status()["restorable"]["to_lsn"]) == int(chunk.name[:16], 16)


def test_a_folder_restored_into_a_members_place_is_rolled_forward_only_by_a_resync(shard):
    shard.sql("CREATE TABLE marks (id bigint PRIMARY KEY)")
    mark(shard, 1)
    shard.sql("CREATE TABLE bulk (id int PRIMARY KEY, filler text)")
    shard.sql("INSERT INTO bulk SELECT n, repeat('x', 1000) FROM generate_series(1, 8000) n")
    shard.run("restore-point", "good")
    shard.sql("DELETE FROM marks")

    def empty_n3():
        shard.run("cluster", "stop", "n3")
        shutil.rmtree(shard.dir / "n3")

    def restore_n3():
        empty_n3()
        target = shard.json("restore", "--to-name", "good", "--into", shard.dir / "n3")["target_lsn"]
        shard.run("cluster", "start", "n3", check=False)
        eventually("n3 refuses", lambda: f"was restored to {target}" in " ".join(shard.status()["problems"]))
        assert shard.node("n3")["state"] == "catching_up"

    restore_n3()
    empty_n3()
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")

    restore_n3()
    shard.run("resync", "n3")
    rejoin = shard.node("n3")["last_rejoin"]
    assert rejoin["method"] == "resync" and rejoin["bytes_copied"] < 2_000_000, "most was restored"
    shard.run("compare")
    assert shard.sql("SELECT count(*) FROM marks", node="n3") == [(0,)]
