"""Open bugs of dumps."""

import subprocess

import harness
import psycopg
import pytest
from harness import RELEASED, sql
from known_issues import known_issue, shows_the_bug
from postgres import postgres_program


@pytest.mark.skipif(not RELEASED.exists(), reason=f"{RELEASED} is missing: scripts/released.sh builds it")
@known_issue("PostgreSQL cannot load a key or a view in which 0.3.0 compared a domain over an enum")
@pytest.mark.parametrize(
    "use",
    ["CREATE TABLE entries (side side REFERENCES sides)", "CREATE VIEW v AS SELECT side = 'in' FROM sides"],
    ids=["foreign key", "view"],
)
def test_an_old_use_of_a_domain_over_an_enum_loads(new_shard, postgres, monkeypatch, use):
    with monkeypatch.context() as released:
        released.setattr(harness, "PROGRAM", RELEASED)
        shard = new_shard().up(standbys=0)
        shard.sql("CREATE TYPE way AS ENUM ('in', 'out'); CREATE DOMAIN side AS way")
        shard.sql(f"CREATE TABLE sides (side side PRIMARY KEY); {use}")
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "start", "n1")
    shard.run("status", "--wait", "90s")
    dump = subprocess.check_output([postgres_program("pg_dump"), "--no-owner", shard.conninfo()])
    load = [postgres_program("psql"), "-X", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=sqlstate", postgres]
    done = subprocess.run(load, input=dump, capture_output=True)
    assert done.returncode == 0 or done.stderr.split()[-1] in (b"42804", b"42883"), done.stderr
    with shows_the_bug():
        assert done.returncode == 0


@known_issue("PostgreSQL cannot load a view that shows a domain's column, but groups by its cast")
def test_a_view_that_groups_by_the_base_type_of_a_domain_loads(lone_node, postgres):
    def outcome(conninfo):
        sql(conninfo, "CREATE DOMAIN cents AS bigint; CREATE TABLE entries (amount cents)")
        try:
            sql(conninfo, "CREATE VIEW amounts AS SELECT amount FROM entries GROUP BY amount::bigint")
        except psycopg.Error:
            return "refused"
        return "accepted"

    ours, theirs = outcome(lone_node.conninfo()), outcome(postgres)
    with shows_the_bug():
        assert ours == theirs


@known_issue("an element of an array lacks its domain's scale, so the dump of such a view does not load")
def test_a_view_of_an_element_replaces_its_stub(lone_node):
    lone_node.sql("CREATE DOMAIN cents AS numeric(12, 2); CREATE TABLE entries (amount cents)")
    lone_node.sql("CREATE VIEW latest AS SELECT NULL::cents AS amount")
    refusal = None
    try:
        lone_node.sql("CREATE OR REPLACE VIEW latest AS SELECT (array_agg(amount))[1] AS amount FROM entries")
    except psycopg.errors.InvalidTableDefinition as error:
        refusal = error
    with shows_the_bug():
        assert refusal is None
