"""Commands and `status` vouch for a repository only as far as it restores."""

import shutil

import pytest
from harness import STEADY, Shard, eventually, tideline
from test_moved_shard import move
from test_second_repository import await_second, second_of, secret


def count_in(repository):
    return max(int(each.name, 16) for each in repository.glob("tally/0*"))


def copy_of_stopped(shard, repository, copy):
    eventually("the primary counts there", lambda: list(repository.glob("tally/0*")))
    shard.down()
    shutil.copytree(repository, copy)
    shard.run("cluster", "up")

    def all_know_more():
        counts = [node.get("repo_counts", {}).get(str(repository), 0) for node in shard.status()["nodes"]]
        return min(counts) > count_in(copy)

    eventually("every node knows that the copy is old", all_know_more)


def put_in_place(copy, repository):
    repository.rename(copy.with_name("true"))
    copy.rename(repository)


def test_commands_that_are_given_the_shard_refuse_an_old_copy(lone_node, folder):
    copy_of_stopped(lone_node, lone_node.dir / "repo", folder / "old")
    put_in_place(folder / "old", lone_node.dir / "repo")
    assert "old copy" in lone_node.refusal("restore", "--into", folder / "restored")
    assert "old copy" in lone_node.refusal("backup", "verify", "--work-dir", folder)
    tideline("restore", "--repo", lone_node.dir / "repo", "--into", folder / "restored")


def test_a_standby_too_knows_an_old_copy_of_the_second(new_shard, folder):
    shard = new_shard().up(standbys=1, settings=[f"second_repo={folder / 'far'}", STEADY])
    await_second(shard)
    copy_of_stopped(shard, folder / "far", folder / "old")
    # As when one upload strays into the copy, whose stream began later.
    max(folder.glob("old/log/*/history")).unlink()
    put_in_place(folder / "old", folder / "far")
    shard.run("switchover")
    eventually("the former standby refuses it", lambda: "old copy" in str(second_of(shard)["error"]))
    shard.run("backup", "init", "--second")
    await_second(shard)


def test_what_the_second_loses_is_reported_and_copied_again(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=[f"second_repo={folder / 'far'}"])
    shard.run("backup", "create")
    await_second(shard)
    lost = next(folder.glob("far/backups/*/pages/*"))
    original = shard.dir / "repo" / lost.relative_to(folder / "far")
    original.rename(folder / "aside")
    lost.unlink()
    eventually("status names it", lambda: lost.name in str(second_of(shard)["error"]))
    assert second_of(shard)["backups_lacking"] != 0
    (folder / "aside").rename(original)
    eventually("it is back", lost.exists)
    eventually("all is well", lambda: not second_of(shard)["error"])


def test_a_standby_without_the_second_is_named_before_it_leads(new_shard, folder):
    shard = new_shard().up(standbys=1, settings=[f"second_repo={folder / 'far'}", STEADY])
    eventually("the second is begun", lambda: shard.status()["pins"])
    (name,) = eventually("the standby serves", shard.standbys)
    shard.run("cluster", "stop", name)
    with (shard.dir / f"{name}.toml").open("a") as file:
        file.write('second_repo = ""\n')
    shard.run("cluster", "start", name)
    eventually("status names it", lambda: f"{name} has no second_repo" in str(shard.status()["problems"]))


@pytest.mark.parametrize("machines", [["second_repo={folder}/far", STEADY]], indirect=True)
def test_no_node_is_added_from_settings_that_lack_the_second(machines):
    eventually("the primary has a second", lambda: machines.status()["second_repo"])
    refused = machines.refusal("node", "add", machines.place("n4"), "--set", "second_repo=")
    assert "the shard has a second repository" in refused


def test_the_second_too_doubts_a_shard_whose_nodes_have_all_moved(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=[f"second_repo={folder / 'far'}"])
    await_second(shard)
    shard.down()
    move(shard.dir / "n1")
    shard.run("cluster", "up")

    def planning():
        return shard.run("restore", "--second", "--dry-run", check=False)

    eventually("a restore is refused", lambda: "two histories" in planning().stderr)
    eventually("it is claimed", lambda: shard.run("backup", "claim", check=False).returncode == 0)
    eventually("a restore is planned", lambda: planning().returncode == 0)


def test_a_plain_repository_may_be_second_to_its_encrypted_successor(new_shard, folder):
    old, new, key = folder / "old", folder / "new", secret(folder, "key")
    shard = new_shard().up("--repo", old, standbys=0)
    config = shard.dir / "n1.toml"
    node, original = Shard("--config", config), config.read_text()

    def restart_with(lines):
        shard.run("cluster", "stop", "n1")
        config.write_text(original + lines)
        shard.run("cluster", "start", "n1")

    restart_with(f'second_repo = "{new}"\nsecond_repo_key_file = "{key}"\n')
    await_second(node)
    restart_with(f'repo = "{new}"\nrepo_key_file = "{key}"\nsecond_repo = "{old}"\n')
    node.run("backup", "init")
    await_second(node)
    restart_with(f'repo = "{new}"\nrepo_key_file = "{key}"\nsecond_repo = "{folder / "plain"}"\n')
    eventually(
        "the node ends",
        lambda: "tideline: the first repository is encrypted" in (shard.dir / "n1.log").read_text(),
    )
    assert "needs a key too" in node.refusal("backup", "init", "--second")
    assert not (folder / "plain").exists()


def test_a_node_that_never_noted_its_repository_vouches_for_no_new_one(lone_node, folder):
    eventually("it has archived", (lone_node.dir / "n1/archive-begun").exists)
    lone_node.run("cluster", "stop", "n1")
    (lone_node.dir / "n1/repository-place").unlink(missing_ok=True)  # 0.5.0 has none.
    with (lone_node.dir / "n1.toml").open("a") as file:
        file.write(f'repo = "{folder / "new"}"\n')
    lone_node.run("cluster", "start", "n1")
    assert "--without-repository" in Shard("--config", lone_node.dir / "n1.toml").refusal("backup", "init")


def test_the_nodes_log_an_expiry_by_hand(lone_node):
    lone_node.run("backup", "create")
    lone_node.run("backup", "expire", "--keep", 1)
    eventually("it is logged", lambda: "backup expire" in (lone_node.dir / "n1.log").read_text())


def test_an_encrypted_repository_has_no_plain_reports(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=[f"repo_key_file={secret(folder, 'key')}"])
    shard.run("backup", "create")
    (folder / "check.sql").write_text("SELECT false")
    shard.run("backup", "verify", "--work-dir", folder, "--sql", folder / "check.sql", check=False)
    (report,), (finding,) = shard.dir.glob("repo/reports/*"), shard.dir.glob("repo/findings/**/*-*")
    assert b"FAILED" not in report.read_bytes()
    assert b"subject" not in finding.read_bytes()
    assert b"SELECT" not in finding.read_bytes()
    told = shard.json("backup", "report")
    assert "FAILED" in told["text"]
    assert "statements" in told["standing_failures"][0]["check"]
