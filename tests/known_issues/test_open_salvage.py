"""What salvage cannot tell from the two moments that it compares."""

import json

from harness import free_ports
from known_issues import known_issue, shows_the_bug


def put_back_after(shard, statements, work_dir):
    shard.sql("CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 5)")
    shard.run("backup", "create")
    shard.run("restore-point", "before")
    shard.sql(statements)
    words = ["salvage", "payments", "--to-name", "before", "--work-dir", work_dir, "--port", free_ports()]
    found = json.loads(shard.run(*words, "--json", check=False).stdout)
    shard.sql("".join(table["put_back"] for table in found["tables"]))
    return shard.sql("TABLE payments")


@known_issue("salvage puts old units back after a conversion that kept the type")
def test_old_units_do_not_come_back(lone_node, tmp_path):
    statements = "DELETE FROM payments; ALTER TABLE payments ALTER amount TYPE int USING amount * 100"
    rows = put_back_after(lone_node, statements, tmp_path)
    with shows_the_bug():
        assert rows != [(1, 5)]


@known_issue("outside the history window, salvage takes a row whose key was changed for lost")
def test_a_row_with_another_key_is_not_doubled(lone_node, tmp_path):
    rows = put_back_after(lone_node, "UPDATE payments SET id = 2", tmp_path)
    with shows_the_bug():
        assert rows == [(2, 5)]
