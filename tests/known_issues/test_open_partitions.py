"""Open bugs of partitions."""

import psycopg
from harness import connect
from known_issues import known_issue, shows_the_bug

BILLS = """CREATE TABLE owners (id int PRIMARY KEY);
    CREATE TABLE bills (month int, owner int CONSTRAINT owned REFERENCES owners DEFERRABLE)
        PARTITION BY LIST (month);
    CREATE TABLE may PARTITION OF bills FOR VALUES IN (5);
    CREATE TABLE june PARTITION OF bills FOR VALUES IN (6)"""


def state_of(node, statements):
    try:
        node.sql(statements)
    except psycopg.Error as error:
        return error.sqlstate
    return "00000"


@known_issue("a statement locks only the table that it names, so LOCK of a partition also locks its parents")
def test_a_locked_partition_leaves_its_siblings_free(lone_node):
    lone_node.sql(BILLS)
    with connect(lone_node.conninfo()) as job:
        job.execute("LOCK may")
        with shows_the_bug():
            assert state_of(lone_node, "SET lock_timeout = '1s'; INSERT INTO bills VALUES (6)") == "00000"
