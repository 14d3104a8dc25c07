"""A node that has lost a page's write together with every copy of its version builds nothing on that page."""

import pytest
from harness import eventually

PAYMENT = "UPDATE account SET balance = balance + 1 RETURNING balance"


def write_pages(shard):
    shard.run("backup", "create", "--from", "n1", "--checkpoint-spread", "1ms")


def lose_a_payment(new_shard, standbys, versions):
    shard = new_shard().up(standbys=standbys, settings=["page_check_interval=0s"])
    shard.sql("CREATE TABLE account (balance int, note text)")
    shard.sql("INSERT INTO account VALUES (100, 'the only row')")
    write_pages(shard)
    folder = shard.dir / "n1"
    older = {file: file.read_bytes() for file in [folder / "pages/000000.pages", *folder.glob("position*")]}
    shard.sql("UPDATE account SET balance = balance + 50")
    write_pages(shard)
    shard.await_replay()
    shard.run("cluster", "stop", "n1")
    for file, contents in older.items():
        if versions == "deleted" and file.name.startswith("position"):
            file.unlink()
        else:
            with file.open("r+b") as opened:
                opened.write(contents)
                if file.name.startswith("position-changes"):
                    opened.truncate()
    shard.run("cluster", "start", "n1", check=False)
    eventually("it says why", lambda: "lost page versions" in (shard.dir / "n1.log").read_text())
    shard.await_state("n1", "unusable")
    return shard


@pytest.mark.parametrize("versions", ["older", "deleted"])
def test_a_page_that_is_lost_with_all_its_versions_is_not_built_on(new_shard, versions):
    lose_a_payment(new_shard, 0, versions)


def test_a_resync_repairs_a_node_that_has_lost_its_versions(new_shard):
    shard = lose_a_payment(new_shard, 2, "deleted")
    shard.primary()
    shard.run("resync", "n1")
    shard.run("switchover", "--to", "n1")
    assert shard.sql(PAYMENT) == [(151,)]
    shard.run("compare")
