"""A parameter without a type that is used twice gets the type, or the error, that PostgreSQL gives it."""

from itertools import product

from peers import Pair, Statement

TABLE = """
    CREATE DOMAIN cents AS numeric(12, 2); CREATE DOMAIN mills AS numeric(12, 3);
    CREATE DOMAIN code AS varchar(3); CREATE DOMAIN moment AS timestamp(0);
    CREATE TABLE t (id int PRIMARY KEY, cents cents, mills mills, numeric numeric, real real,
                    date date, moment moment, timestamp timestamp, code code, text text);
    INSERT INTO t VALUES (1, 1, 1, 1, 1)"""
# Each column has the name of its type.
COLUMNS_BY_ARGUMENT = {
    "1.23456789": ["cents", "mills", "numeric", "real"],
    "2024-01-01 10:00:00.6": ["date", "moment", "timestamp"],
    "ab   ": ["code", "text"],
}
WRITES = [
    "INSERT INTO t (id, {a}, {b}) VALUES (2, $1, $1)",
    "INSERT INTO t (id, {a}, {b}) VALUES (2, $1, $1::{b})",
    "INSERT INTO t (id, {a}, {b}) VALUES (2, $1::{a}, $1)",
    "INSERT INTO t (id, {a}, {b}) VALUES (2, $1, $1), (3, $1, DEFAULT)",
    "INSERT INTO t (id, {a}, {b}) VALUES (2, $1, DEFAULT), (3, $1, $1)",
    "INSERT INTO t (id, {a}, {b}) SELECT 2, $1, $1",
    "INSERT INTO t (id, {a}) VALUES (2, $1) RETURNING $1::{b}",
    "INSERT INTO t (id, {a}) VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET {b} = $1",
    "INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET {a} = $1, {b} = $1",
    "UPDATE t SET {a} = $1, {b} = $1",
    "UPDATE t SET ({a}, {b}) = ($1, coalesce({b}, $1))",
    "UPDATE t SET {a} = $1, {b} = $1 WHERE {a} IS DISTINCT FROM $1",
    "UPDATE t SET {a} = $1 RETURNING $1::{b}",
    "UPDATE t SET {a} = $1 RETURNING $1",
    "WITH w AS (UPDATE t SET {a} = $1) INSERT INTO t (id, {b}) VALUES (2, $1)",
    "SELECT coalesce($1, $1::{a}, $1::{b})",
]


def test_a_parameter_takes_no_columns_rounding_into_another(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    assert pair.check(TABLE)
    for argument, columns in COLUMNS_BY_ARGUMENT.items():
        for write, a, b in product(WRITES, columns, columns):
            pair.check("BEGIN")
            pair.check(Statement(write.format(a=a, b=b), parameters=[argument]))
            pair.check("SELECT * FROM t ORDER BY id")
            pair.check("ROLLBACK")
    assert not pair.tally.differences and not pair.tally.refusals
    assert {"00000", "42P08", "42804"} <= set(pair.tally.states)


def test_a_function_of_any_type_reads_no_number_as_text(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    assert pair.check(TABLE)
    for text in [
        "SELECT concat($1), $1::int",
        "SELECT concat($1), $1::numeric",
        "SELECT concat($1, $1::numeric)",
        "SELECT concat($1), $1::code",
        "SELECT $1::numeric, concat($1)",
        "SELECT count(DISTINCT $1), $1::int",
        "SELECT sum(id) OVER (ORDER BY concat($1)), $1::text FROM t",
        "SELECT jsonb_build_object('id', $1) FROM t WHERE id = $1",
        "UPDATE t SET numeric = $1, text = concat($1)",
    ]:
        assert pair.check(Statement(text, parameters=["1"])), pair.tally.differences
