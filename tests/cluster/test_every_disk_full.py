"""With the repository away every disk fills, under load and crashes. Mounting the disks takes root."""

import psycopg
from harness import STEADY, Payments, eventually, repeating, sql

NODES = ("n1", "n2", "n3")
ROWS = 4000
INSERT = f"INSERT INTO bulk SELECT repeat(md5(n::text), 25) FROM generate_series(1, {ROWS}) n"
LARGE_STATEMENTS = (
    f"BEGIN; DELETE FROM bulk; {INSERT}; COMMIT",
    f"BEGIN; {INSERT}; ROLLBACK",
    f"BEGIN; SAVEPOINT early; {INSERT}; ROLLBACK TO early; COMMIT",
)


def outcome(conninfo, statement):
    """Gives "done", the error's code, or None without a connection."""
    try:
        sql(conninfo, statement)
    except psycopg.Error as error:
        return error.sqlstate
    return "done"


def large_statements(conninfo):
    return repeating(lambda: [outcome(conninfo, statement) for statement in LARGE_STATEMENTS])


def test_a_shard_whose_disks_all_fill_refuses_answers_and_resumes(mount, folder, new_shard):
    disks = {node: mount(folder / node, "-t", "tmpfs", "-o", "size=256m", "tmpfs") for node in NODES}
    shard = new_shard().up(settings=[STEADY, *(f"{node}.data_dir={disks[node]}/data" for node in NODES)])
    shard.sql(f"{Payments.TABLE}; CREATE TABLE bulk (note text); CREATE TABLE probe (n int); {INSERT}")
    shard.await_replay()
    shard.await_archive()
    conninfo, write = shard.conninfo(), "INSERT INTO probe VALUES (1)"

    with Payments(conninfo) as payments, large_statements(conninfo):
        (shard.dir / "repo").rename(shard.dir / "away")
        for everyone in (False, True):
            eventually("writes are refused", lambda: outcome(conninfo, write) == "53100")
            victims = NODES if everyone else [shard.primary()]
            shard.kill(*victims)
            for node in victims:
                shard.run("cluster", "stop", node, check=False)  # It may still be ending.
                shard.run("cluster", "start", node, check=False)
            eventually("reads answer", lambda: outcome(conninfo, "SELECT count(*) FROM payments") == "done")
        eventually("writes are still refused", lambda: outcome(conninfo, write) == "53100")
        (shard.dir / "away").rename(shard.dir / "repo")
        payments.await_more()
        eventually("every node serves", lambda: len(shard.standbys()) == 2)

    shard.await_replay()
    for node in NODES:
        payments.check(shard.conninfo(node))
        assert shard.sql("SELECT count(*) FROM bulk", node=node) == [(ROWS,)]
