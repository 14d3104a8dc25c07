"""A statement after others of its shape, and at its tenth prepared run, answers as PostgreSQL does."""

import itertools
import random

from peers import Pair, Statement
from test_differential import SEEDS, conclude

SET_UP = """
CREATE TABLE t (id int PRIMARY KEY, n int, amount numeric(10,2), code varchar(5), day date);
CREATE INDEX ON t ((n % 2)); CREATE INDEX ON t (amount) WHERE n > 2;
INSERT INTO t SELECT i, nullif(i % 6, 5), i % 7 * 1.25,
    (ARRAY['a', 'ab', 'b', NULL])[i % 4 + 1], date '2026-01-01' + i % 5 * 100
FROM generate_series(1, 40) i"""
# A letter in braces is a literal that varies. Two of one type are now equal and now not.
VALUES = {
    "i": ["0", "1", "2", "3"],
    "j": ["1", "2"],
    "s": ["'a'", "'b'", "'a%'"],
    "f": ["'YYYY'", "'YYYY-MM'"],
}
TYPES = {"i": "int", "j": "int", "s": "text", "f": "text"}
COLUMNS = ["n", "amount", "code", "day"]
KEYS = [
    "n % {j}", "n + {i}", "n + {j}", "round(amount, {i})", "to_char(day, {f})", "day + {i}",
    "code || {s}", "code::text",
    "coalesce(n, {i})", "n BETWEEN {i} AND {j}", "code = {s}", "CASE WHEN n > {i} THEN {j} END",
    "(SELECT max(u.id) + {i} FROM t u WHERE u.n = t.n)", "(SELECT max(u.id) + {j} FROM t u WHERE u.n = t.n)",
    "n IN (SELECT id FROM t WHERE id > {j})",
]  # fmt: skip
CONDITIONS = [
    "true",
    "n > {i}",
    "n % {j} = {i}",
    "code LIKE {s}",
    "n IN ({i}, {j})",
    "{i} = {j} OR id < 9",
    "amount < 3 AND n > {i}",
]
GROUPINGS = [
    "{0}, {1}, {2}",
    "ROLLUP ({0}, {1}, {2})",
    "{0}, CUBE ({1}, ({2}))",
    "DISTINCT GROUPING SETS (({0}), ({1}), ({2}))",
]


def template(rng):
    first, second, other = (f"({key})" for key in rng.sample(KEYS, 3))
    rows = f"FROM t WHERE {rng.choice(CONDITIONS)}"
    groups = rng.choice(GROUPINGS).format(first, rng.choice(COLUMNS), ", ".join(COLUMNS))
    return rng.choice(
        [
            f"SELECT {first}, sum(amount), grouping({first}) {rows} GROUP BY {groups}",
            f"SELECT {first}, {other}, count(*) {rows} GROUP BY {groups} HAVING {first} IS NOT NULL",
            f"SELECT {first}, {second}, count({other}) {rows} GROUP BY 1, 2",
            f"SELECT DISTINCT {first}, {second} {rows} ORDER BY {first}, 2 LIMIT {{j}}",
            f"SELECT id, {first} {rows} ORDER BY {second}, id LIMIT 5 OFFSET {{i}}",
            f"SELECT id, rank() OVER (ORDER BY {first}), rank() OVER (ORDER BY {second}) {rows}",
        ]
    )


def test_a_query_answers_alike_after_others_of_its_shape(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    assert pair.check(SET_UP)
    for rng in map(random.Random, SEEDS):
        for text in (template(rng) for _ in range(100)):
            for _ in range(10):
                literals = {name: rng.choice(values) for name, values in VALUES.items()}
                pair.check(Statement(text.format(**literals), ordered=False))
    assert pair.tally.states["00000"] == pair.tally.states.total()
    conclude(pair.tally)


def test_a_prepared_query_answers_alike_at_each_run(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    assert pair.check(SET_UP)
    numbers = {name: f"${number}" for number, name in enumerate(TYPES, 1)}
    changes = itertools.cycle(
        ["CREATE INDEX by_n ON t (n, code)", "UPDATE t SET n = 4 - n", "DROP INDEX by_n"]
    )
    for rng in map(random.Random, SEEDS):
        for _ in range(100):
            pair.check("DEALLOCATE ALL")
            pair.check(f"PREPARE p ({', '.join(TYPES.values())}) AS {template(rng).format(**numbers)}")
            for run in range(10):
                if run == 6:
                    pair.check(next(changes))
                pair.check(
                    Statement(f"EXECUTE p ({', '.join(map(rng.choice, VALUES.values()))})", ordered=False)
                )
    assert pair.tally.states["00000"] == pair.tally.states.total()
    conclude(pair.tally)
