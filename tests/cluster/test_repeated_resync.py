"""A resync that is asked for again trusts nothing that an interrupted one did."""

from harness import STEADY, eventually

PAGE = 8192


def test_it_mends_damage_before_the_old_mark(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.sql("CREATE TABLE pad AS SELECT n, repeat('x', 900) FROM generate_series(1, 80000) n")
    shard.await_replay()
    shard.run("backup", "create", "--from", "n2", "--checkpoint-spread", "1s")
    # More pages than its copiers take at once. They outlast the time between two marks.
    faults = "resync.before_batch=sleep:2100,resync.progress_marked=crash"
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": faults})
    shard.await_state("n2", "standby")
    shard.run("resync", "n2", check=False)
    shard.await_state("n2", "down")
    shard.run("cluster", "stop", "n2")
    with (shard.dir / "n2/pages/000000.pages").open("r+b") as pages:
        pages.seek(500 * PAGE)
        pages.write(b"damage" * 7 * PAGE)
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": "resync.before_batch=sleep:2000"})
    eventually("n2 answers", lambda: shard.node("n2")["state"] != "down")
    shard.run("resync", "n2")
    shard.run("compare")
