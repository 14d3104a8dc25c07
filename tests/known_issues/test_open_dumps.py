"""Open bugs of dumps."""

import subprocess

import pytest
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
