"""Numbers are not given again where older log, or only the archive, shows them."""

import shutil

from harness import eventually

DRAW = "SELECT nextval('{}') FROM generate_series(1, 3000)"


def test_a_rollback_finds_the_numbers_in_the_log_of_0_4_0(sample):
    def draw(shard):
        return {name: [number for (number,) in shard.sql(DRAW.format(name))] for name in ("kept", "altered")}

    def recipe(shard):
        shard.sql("CREATE SEQUENCE kept; CREATE SEQUENCE altered; SELECT setval('kept', 5000000000)")
        shard.run("restore-point", "good")
        shard.sql("ALTER SEQUENCE altered INCREMENT 2")
        given = draw(shard)
        shard.await_archive()
        return given

    old = sample("0.4.0", recipe)
    shard = old.install()
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    assert "does not say which" in shard.refusal("rollback", "n1", "--yes")
    assert "setval" in shard.run("rollback", "n1", "--yes", "--accept-data-loss").stdout
    shard.run("cluster", "start", "n1")
    shard.primary()
    for name, numbers in draw(shard).items():
        assert min(numbers) > max(old.noted[name]), name


def test_a_sequence_that_came_and_went_raises_no_false_alarm(steady_shard):
    shard = steady_shard
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    shard.sql("CREATE SEQUENCE brief; SELECT nextval('brief')")
    shard.sql("DROP SEQUENCE brief")
    shard.await_archive()
    assert "setval" not in shard.run("rollback", "--to-name", "good", "--yes").stdout


def test_an_accepted_loss_gives_no_archived_number_again(shard):
    shard.sql("CREATE SEQUENCE s")
    shard.await_replay()
    shard.kill("n3")
    eventually("n3 is out of the sync set", lambda: shard.status()["sync_set"] == ["n2"])
    given = set(shard.sql(DRAW.format("s")))
    shard.await_archive()
    shard.kill("n1", "n2")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    assert shard.primary() == "n3"
    assert not given & set(shard.sql(DRAW.format("s")))
