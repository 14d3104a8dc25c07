"""The audit trail outlives its authors, a failover, a restore and a rollback."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually, sql

STORY = [
    ("tideline", "CREATE USER mallory SUPERUSER PASSWORD '***'"),
    ("mallory", "ALTER TABLE entries DISABLE TRIGGER keep"),
    ("tideline", "DROP ROLE mallory"),
]
LEDGER = """
CREATE TABLE entries (id int PRIMARY KEY); INSERT INTO entries VALUES (1), (2);
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END';
CREATE TRIGGER keep BEFORE DELETE ON entries FOR EACH ROW EXECUTE FUNCTION keep()
"""


def trail(shard, kind, *flags):
    return [(each["author"], each["text"]) for each in shard.json("audit", *flags) if each["kind"] == kind]


def commands(shard):
    return [(author, text.split()[0]) for author, text in trail(shard, "command")]


def await_delivery(shard):
    eventually("empty outboxes", lambda: not list(shard.dir.glob("*/audit_outbox")))


def tamper(shard):
    shard.sql("CREATE USER mallory SUPERUSER PASSWORD 'hunter2'")
    mallory = f"{shard.conninfo()} user=mallory password=hunter2"
    sql(mallory, "ALTER TABLE entries DISABLE TRIGGER keep")
    sql(mallory, "DELETE FROM entries")
    shard.sql("DROP ROLE mallory")


def test_a_superusers_story_is_told_after_a_failover_and_from_a_restore(new_shard):
    shard = new_shard().up()
    shard.sql(LEDGER)
    shard.run("backup", "create")
    tamper(shard)
    assert trail(shard, "login", "--role", "mallory") == [("mallory", "")] * 2
    old = shard.primary()
    shard.kill(old)
    shard.primary(other_than=old)
    assert trail(shard, "definition")[-3:] == STORY
    shard.await_archive()

    deletion = next(
        each
        for each in shard.json("log", "--table", "entries")
        if each["role"] == "mallory" and each["rows"] == 2
    )
    assert deletion["writes"][0]["action"] == "delete" and deletion["client"].startswith("127.0.0.1:")
    assert "mallory" in shard.run("log").stdout

    copy = new_shard("copy").up("--from-repo", shard.dir / "repo", standbys=0)
    assert trail(copy, "definition")[-3:] == STORY
    assert not [log for log in shard.dir.glob("*.log") if "hunter2" in log.read_text()]


def test_a_rollback_keeps_what_it_undoes_and_records_itself(new_shard):
    shard = new_shard().up()
    shard.sql(LEDGER)
    shard.run("backup", "create")
    shard.run("restore-point", "before")
    tamper(shard)
    shard.await_replay()
    shard.run("rollback", "--to-name", "before", "--yes")
    await_delivery(shard)
    assert shard.sql("SELECT count(*) FROM entries") == [(2,)]
    definitions = trail(shard, "definition")
    assert definitions[-3:] == STORY and len(set(definitions)) == len(definitions)
    assert commands(shard)[-1] == ("(admin token)", "rollback")


def test_two_rollbacks_in_a_row_and_the_loss_of_their_leader_erase_nothing(new_shard):
    shard = new_shard().up()
    shard.sql(LEDGER)
    shard.run("backup", "create")
    shard.run("restore-point", "before")
    tamper(shard)
    for _ in range(2):
        shard.run("status", "--wait", "90s")
        shard.run("rollback", "--to-name", "before", "--yes")
    shard.run("status", "--wait", "90s")
    leader = shard.primary()
    shard.kill(leader)
    shard.primary(other_than=leader)
    assert trail(shard, "definition")[-3:] == STORY
    assert [command for _, command in commands(shard)].count("rollback") == 2


def test_a_rollback_keeps_the_entries_that_were_made_while_it_prepared(new_shard):
    shard = new_shard().up()
    leader = shard.standbys()[-1]
    shard.run("cluster", "stop", leader)
    shard.run("cluster", "start", leader, env={"TIDELINE_FAULTS": "rollback.staged=sleep:4000"})
    shard.run("status", "--wait", "90s")
    shard.sql(LEDGER)
    shard.run("backup", "create")
    shard.run("restore-point", "before")
    saved = []
    with ThreadPoolExecutor() as pool:
        command = pool.submit(shard.run, "rollback", leader, "--to-name", "before", "--yes")
        with psycopg.connect(shard.conninfo(), autocommit=True) as session, pytest.raises(psycopg.Error):
            while True:
                text = f"CREATE ROLE meanwhile_{len(saved)}"
                session.execute(text)
                saved.append(("tideline", text))
                session.execute("SELECT pg_sleep(0.02)")
        command.result()
    await_delivery(shard)
    assert saved and set(saved) <= set(trail(shard, "definition"))
    assert shard.sql("SELECT count(*) FROM pg_roles WHERE rolname LIKE 'meanwhile%'") == [(0,)]


def test_slots_that_are_made_and_dropped_through_any_node_are_recorded(new_shard):
    shard = new_shard().up()
    shard.sql("CREATE USER cdc REPLICATION PASSWORD 'dummy'")
    shard.await_replay()
    on_standby = f"{shard.conninfo(shard.standbys()[0])} user=cdc password=dummy"
    sql(on_standby, "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    with pytest.raises(psycopg.errors.UndefinedObject):
        shard.sql("SELECT pg_drop_replication_slot('absent')")
    shard.sql("BEGIN; SELECT pg_drop_replication_slot('feed'); ROLLBACK")
    assert trail(shard, "definition")[1:] == [
        ("cdc", "CREATE_REPLICATION_SLOT feed"),
        ("tideline", "DROP_REPLICATION_SLOT feed"),
    ]


def test_an_operators_token_names_him_until_it_is_revoked(new_shard, folder):
    shard = new_shard().up()
    token = folder / "alice.token"
    token.write_text(shard.run("operator", "add", "alice").stdout)
    token.chmod(0o600)
    as_alice = ("--set", f"admin_token_file={token}")
    assert shard.json("operator", "list") == ["alice"]

    shard.run("pause", *as_alice)
    shard.run("switchover", *as_alice)
    shard.run("operator", "revoke", "alice")
    assert "token" in shard.refusal("resume", *as_alice)
    await_delivery(shard)
    assert {command for author, command in commands(shard) if author == "alice"} == {"pause", "switchover"}


def leave_alone(shard):
    survivor = shard.standbys()[0]
    shard.kill(*{"n1", "n2", "n3"} - {survivor})
    return survivor


def test_a_command_without_a_primary_waits_for_one_through_a_crash(new_shard):
    shard = new_shard().up()
    survivor = leave_alone(shard)
    shard.run("resume")
    eventually("the outbox", lambda: (shard.dir / survivor / "audit_outbox").exists())
    shard.kill(survivor)
    shard.run("cluster", "up")
    await_delivery(shard)
    assert commands(shard) == [("(admin token)", "resume")]


def test_an_outbox_that_cannot_be_read_is_reported_and_kept_until_it_can(new_shard):
    shard = new_shard().up()
    survivor = leave_alone(shard)
    shard.run("resume")
    outbox = shard.dir / survivor / "audit_outbox"
    eventually("the outbox", outbox.exists)
    shard.kill(survivor)
    stored = outbox.read_bytes()
    outbox.write_bytes(stored[:5])
    shard.run("cluster", "up")
    await_delivery(shard)
    assert commands(shard) == [("(the node)", "entries")]

    [kept] = outbox.parent.glob("audit_outbox.unread-*")
    assert kept.read_bytes() == stored[:5]
    shard.kill(survivor)
    kept.write_bytes(stored)
    shard.run("cluster", "up")
    await_delivery(shard)
    assert ("(admin token)", "resume") in commands(shard) and not kept.exists()


def test_a_refused_login_is_listed(lone_node):
    with pytest.raises(psycopg.OperationalError, match="stranger"):
        sql(f"{lone_node.conninfo()} user=stranger password=wrong", "SELECT 1")
    assert [author for author, _ in trail(lone_node, "refused_login")] == ["stranger"]
