"""Open bugs of a second site."""

from harness import Payments, eventually, position
from known_issues import known_issue, shows_the_bug


@known_issue("the old site lists only the keys of what it wrote after a lost change to the catalog")
def test_the_old_site_lists_an_amount_that_came_after_a_temporary_table(new_shard, folder):
    east = new_shard("east").up(standbys=0, settings=[f"second_repo={folder / 'far'}"])
    east.sql(Payments.TABLE)
    goal = east.saved()
    eventually("it is in both", lambda: position(east.status()["second_repo"]["archived_lsn"]) >= goal)
    west = new_shard("west").up("--follow", folder / "far", standbys=0)
    (folder / "far").rename(folder / "cut-off")
    east.sql("CREATE TEMPORARY TABLE report (total bigint)")
    east.sql("INSERT INTO payments VALUES (1, 111)")
    east.down()
    (folder / "cut-off").rename(folder / "far")
    west.run("promote", "--yes")
    west.await_archive()
    east.run("cluster", "up", check=False)
    east.run("follow")
    listed = east.run("discarded", "n1").stdout
    assert "(id)=(1)" in listed
    with shows_the_bug():
        assert "(id, amount)=(1, 111)" in listed
