"""Open bugs of rights."""

import re

from harness import sql
from known_issues import known_issue, shows_the_bug


@known_issue("EXPLAIN tells a tenant which indexed values hidden rows have")
def test_a_plan_is_the_same_whether_a_hidden_row_matches_or_not(lone_node):
    lone_node.sql(
        "CREATE USER ann PASSWORD 'dummy'; CREATE TABLE t (id int PRIMARY KEY, who text, secret int);"
        "CREATE INDEX ON t (secret); INSERT INTO t SELECT i, 'bob', 2 * i FROM generate_series(1, 5000) i;"
        "GRANT SELECT ON t TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY;"
        "CREATE POLICY own ON t USING (who = current_user)"
    )

    def costs(value):
        plan = sql(
            f"{lone_node.conninfo()} user=ann password=dummy",
            f"EXPLAIN SELECT * FROM t WHERE secret = {value}",
        )
        return re.findall(r"cost=\d+", str(plan))

    present, absent = costs(42), costs(43)
    with shows_the_bug():
        assert present == absent
