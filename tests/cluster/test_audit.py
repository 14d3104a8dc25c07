"""The audit trail outlives its authors, a failover, a restore and a rollback."""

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


def test_a_command_without_a_primary_waits_for_one_through_a_crash(new_shard):
    shard = new_shard().up()
    survivor = next(name for name in ("n1", "n2", "n3") if name != shard.primary())
    others = {"n1", "n2", "n3"} - {survivor}
    shard.kill(*others)
    shard.run("resume")
    eventually("the outbox", lambda: (shard.dir / survivor / "audit_outbox").exists())
    shard.kill(survivor)
    shard.run("cluster", "up")
    await_delivery(shard)
    assert commands(shard) == [("(admin token)", "resume")]


def test_a_refused_login_is_listed(lone_node):
    with pytest.raises(psycopg.OperationalError, match="stranger"):
        sql(f"{lone_node.conninfo()} user=stranger password=wrong", "SELECT 1")
    assert [author for author, _ in trail(lone_node, "refused_login")] == ["stranger"]
