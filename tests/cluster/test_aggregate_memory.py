"""The states of a user's aggregate count against `query_memory`."""

import re
from pathlib import Path


def test_an_aggregates_states_stay_within_query_memory(new_shard):
    node = new_shard().up(standbys=0, settings=["query_memory=64MiB"])

    def most_memory_mib():
        return (
            int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid('n1')}/status").read_text())[1]) // 1024
        )

    node.sql("""CREATE FUNCTION glue(text, text) RETURNS text LANGUAGE sql STRICT AS 'SELECT $1 || $2';
        CREATE AGGREGATE joined(text) (SFUNC = glue, STYPE = text)""")
    before = most_memory_mib()
    answer = node.sql("""SELECT sum(length(lines)) FROM (SELECT joined(lpad(n::text, 1000)) AS lines
        FROM generate_series(1, 400000) n GROUP BY n % 40000) statements""")
    assert answer == [(400_000_000,)]
    assert most_memory_mib() - before <= 3 * 64  # With the cache, and as much slack.


def test_a_state_that_cannot_grow_takes_its_rows_without_a_sort(lone_node):
    lone_node.sql("""CREATE SEQUENCE steps;
        CREATE FUNCTION step(bigint, int) RETURNS bigint LANGUAGE sql AS $$SELECT nextval('steps')$$;
        CREATE AGGREGATE last_step(int) (SFUNC = step, STYPE = bigint)""")
    query = "SELECT last_step(n) FROM generate_series(1, 10) n GROUP BY n % 2 ORDER BY 1"
    assert lone_node.sql(query) == [(9,), (10,)]
