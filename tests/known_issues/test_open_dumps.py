"""Open bugs of dumps."""

import subprocess

import pytest
from known_issues import known_issue, shows_the_bug
from postgres import postgres_program


def error_of_reloading(shard, relation):
    dump = subprocess.check_output([postgres_program("pg_dump"), "--clean", "-t", relation, shard.conninfo()])
    load = [postgres_program("psql"), "-X", "-v", "VERBOSITY=sqlstate", shard.conninfo()]
    return subprocess.run(load, input=dump, capture_output=True, check=True).stderr.decode()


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


@known_issue("a view of 0.4.0 that groups by a domain's cast but shows its column does not load")
def test_an_old_view_that_groups_by_a_domains_cast_loads(sample):
    schema = """CREATE DOMAIN cents AS bigint; CREATE TABLE payments (amount cents);
        CREATE VIEW amounts AS SELECT amount FROM payments GROUP BY amount::bigint"""
    shard = sample("0.4.0", schema).start()
    error = error_of_reloading(shard, "amounts")
    assert not error or "42803" in error, error
    with shows_the_bug():
        assert not error


@known_issue("a sequence that a rollback has moved past its MAXVALUE does not load")
def test_a_sequence_that_a_rollback_has_exhausted_loads(steady_shard):
    shard = steady_shard
    shard.sql("CREATE SEQUENCE ids MAXVALUE 10")
    shard.run("restore-point", "good")
    shard.sql("ALTER SEQUENCE ids NO MAXVALUE")
    shard.sql("SELECT nextval('ids') FROM generate_series(1, 20)")
    assert shard.heard("rollback", "--to-name", "good", "--yes").returncode == 0
    shard.primary()
    error = error_of_reloading(shard, "ids")
    assert not error or "22003" in error, error
    with shows_the_bug():
        assert not error
