"""Open bugs of dumps."""

import subprocess

import psycopg
import pytest
from harness import sql
from known_issues import known_issue, shows_the_bug
from postgres import postgres_program


@known_issue("PostgreSQL cannot load a key or a view in which 0.3.0 compared a domain over an enum")
@pytest.mark.parametrize("use", ["domain-in-key", "domain-in-view"])
def test_an_old_use_of_a_domain_over_an_enum_loads(stored_node, postgres, use):
    shard = stored_node(use)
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
