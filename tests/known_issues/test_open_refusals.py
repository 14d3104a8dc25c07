"""What is refused needlessly, late, or with the wrong code."""

import os

import psycopg
from harness import connect, free_ports, set_flags
from known_issues import known_issue, shows_the_bug


def error_of(conninfo, statement, **options):
    with connect(conninfo, autocommit=True, **options) as session:
        try:
            session.execute(statement)
        except psycopg.Error as error:
            return error.sqlstate
    return None


@known_issue("a role that may write nothing cannot create a temporary table, as it can in PostgreSQL")
def test_a_role_without_grants_creates_a_temporary_table(lone_node):
    lone_node.sql("CREATE USER clerk PASSWORD 'secret'")
    error = error_of(lone_node.conninfo(), "CREATE TEMP TABLE t (id int)", user="clerk", password="secret")
    assert error in (None, "42501")
    with shows_the_bug():
        assert error is None


@known_issue("json_populate_record with three arguments is called undefined, and not unsupported")
def test_json_populate_record_with_three_arguments_works_or_is_unsupported(lone_node):
    lone_node.sql("CREATE TYPE leg AS (amount int)")
    error = error_of(lone_node.conninfo(), "SELECT json_populate_record(NULL::leg, '{}', false)")
    with shows_the_bug():
        assert error in (None, "0A000")


@known_issue("a shard starts although its new second repository lacks the key that it needs")
def test_an_encrypted_shard_does_not_start_with_a_new_second_that_has_no_key(new_shard, folder):
    key = folder / "key"
    key.touch(0o600)
    key.write_text(os.urandom(32).hex())
    flags = set_flags(["cache_size=64MiB", f"repo_key_file={key}", f"second_repo={folder / 'far'}"])
    done = new_shard().run("cluster", "up", "--standbys", 0, "--port", free_ports(), *flags, check=False)
    assert done.returncode == 0 or "second_repo_key_file" in done.stderr, done.stderr
    assert not list(folder.glob("far/*"))
    with shows_the_bug():
        assert done.returncode != 0
