"""Giving a shard another `repo` outright."""

import secrets
import shutil

import pytest
from harness import Payments, eventually
from test_second_repository import COUNT, pay
from test_second_repository_mishaps import restart_with


@pytest.fixture
def swapped(lone_node, folder):
    lone_node.sql(Payments.TABLE)
    lone_node.run("backup", "create")
    eventually("it has noted its repository", (lone_node.dir / "n1/repository-place").exists)
    return restart_with(lone_node, repo=folder / "new")


def test_a_swap_is_refused_and_going_back_leaves_no_span(lone_node, swapped, folder, new_shard):
    pay(lone_node, 1)
    moment = swapped.status()["saved_lsn"]
    pay(lone_node, 2)
    assert "`second_repo`" in swapped.refusal("backup", "init")
    assert not (folder / "new").exists()

    config = lone_node.dir / "n1.toml"
    config.write_text(config.read_text().replace(f'repo = "{folder / "new"}"', ""))
    restart_with(lone_node).await_archive()
    copy = new_shard("copy").up("--from-repo", lone_node.dir / "repo", "--to-lsn", moment, standbys=0)
    assert copy.sql(COUNT) == [(1,)]

    key = folder / "key"
    key.touch(0o600)
    key.write_text(secrets.token_hex(32))
    assert "`second_repo`" in lone_node.refusal("backup", "init", "--set", f"repo_key_file={key}")


@pytest.mark.parametrize("how", ["it is gone", "the operator says so"])
def test_a_lost_repository_is_replaced(lone_node, swapped, folder, new_shard, how):
    if how == "it is gone":
        shutil.rmtree(lone_node.dir / "repo")
        swapped.run("backup", "init")
    else:
        swapped.run("backup", "init", "--without-repository")
    pay(lone_node, 1)
    swapped.run("backup", "create")
    assert new_shard("copy").up("--from-repo", folder / "new", standbys=0).sql(COUNT) == [(1,)]
