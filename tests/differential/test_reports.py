"""Random frames, full joins and grouping sets, beside PostgreSQL."""

import random

import pytest
from peers import Pair, Statement

TABLES = ("a", "b", "c", "e")


def frame_query(choose):
    unit = choose.choice(["ROWS", "RANGE", "GROUPS"])
    ends = ["UNBOUNDED PRECEDING", "{} PRECEDING", "CURRENT ROW", "{} FOLLOWING", "UNBOUNDED FOLLOWING"]
    first = choose.randrange(4)
    start, end = (ends[i].format(choose.randrange(4)) for i in (first, choose.randrange(max(first, 1), 5)))
    exclusion = choose.choice(["NO OTHERS", "NO OTHERS", "CURRENT ROW", "GROUP", "TIES"])
    key = "id" if unit == "ROWS" else choose.choice(["k", "v", "v / 2.0", "v::real"])
    order = choose.choice(["", "DESC", "NULLS FIRST", "DESC NULLS LAST"])
    # Peers come in any order, so a function that picks one row can only show the key.
    picks = [f"first_value({key})", f"last_value({key})", f"nth_value({key}, 3)", "rank()"]
    sums = ["sum(id)", "count(v)", "min(id)", "sum(v) FILTER (WHERE id % 3 > 0)"]
    calls = ", ".join(f"{call} OVER w" for call in choose.sample(picks + sums, 3))
    partition = choose.choice(["", "PARTITION BY id % 2", "PARTITION BY k"])
    return (
        f"SELECT id, {calls}, max(v::text) OVER p, sum(id) OVER p FROM a WINDOW p AS ({partition}), "
        f"w AS (p ORDER BY {key} {order} {unit} BETWEEN {start} AND {end} EXCLUDE {exclusion})"
    )


def joined(choose, tables):
    if len(tables) == 1:
        return tables[0]
    cut = choose.randrange(1, len(tables))
    left, right = choose.choice(tables[:cut]), choose.choice(tables[cut:])
    kind = choose.choice(["FULL", "FULL", "LEFT", "RIGHT", "INNER"])
    more = choose.choice(["", f"AND {left}.v < {right}.v", f"AND {right}.v > 4", f"AND {left}.v IS NULL"])
    sides = f"{joined(choose, tables[:cut])} {kind} JOIN {joined(choose, tables[cut:])}"
    return f"({sides} ON {left}.{choose.choice(['id', 'k'])} = {right}.{choose.choice(['id', 'v'])} {more})"


def join_query(choose):
    tables = choose.sample(TABLES, choose.randrange(2, 5))
    one, other = choose.sample(tables, 2)
    tests = ["true", f"{one}.id IS NULL", f"{one}.id = n", f"coalesce({one}.k, {other}.k) > n"]
    rows = f"SELECT {one}.id, {other}.v FROM {joined(choose, tables)} WHERE {choose.choice(tests)}"
    if choose.random() < 0.5:
        return rows.replace(" n", " 2")
    return f"SELECT * FROM generate_series(1, 3) n, LATERAL ({rows}) j"


def grouping_query(choose):
    keys = ["k", "v", "id % 2"]

    def items():
        return ", ".join(choose.choices([*keys, "(k, v)"], k=choose.randrange(1, 3)))

    sets = [f"ROLLUP ({items()})", f"CUBE ({items()})", items(), "()"]
    return (
        f"SELECT {', '.join(keys)}, grouping({', '.join(choose.sample(keys, 2))}), sum(k), "
        f"{choose.choice(['count(*)', 'count(DISTINCT v)'])} FROM {choose.choice(TABLES)} "
        f"GROUP BY {choose.choice(['', 'DISTINCT'])} {choose.choice(sets)}, "
        f"GROUPING SETS ({choose.choice(sets)}, ({', '.join(keys)}))"
    )


@pytest.mark.parametrize("make", [frame_query, join_query, grouping_query])
def test_random_reports(lone_node, postgres, make):
    pair = Pair(lone_node.conninfo(), postgres)
    for table, rows in zip(TABLES, (30, 12, 7, 0), strict=True):
        assert pair.check(
            f"CREATE TABLE {table} (id int PRIMARY KEY, k int, v int); INSERT INTO {table} "
            f"SELECT n, nullif(n * 7 % 5, 3), nullif(n * n % 13, 1) FROM generate_series(1, {rows}) n"
        )
    choose = random.Random(1)
    for _ in range(600):
        pair.check(Statement(make(choose), ordered=False))
    assert pair.tally.differences[:3] == []
    assert not pair.tally.refusals
    assert pair.tally.states.keys() == {"00000"}
