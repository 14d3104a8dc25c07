"""Roots, logarithms and powers must have PostgreSQL's scale and its last digit."""

import itertools
import random

from peers import Pair

ONE_ARGUMENT = [
    "sqrt",
    "exp",
    "ln",
    "log",
    "asin",
    "acos",
    "atan",
    "sin",
    "cos",
    "tan",
    "cot",
    "degrees",
    "radians",
]
EDGES = [
    "0",
    "0.00",
    "1",
    "-1",
    "0.5",
    "-0.5",
    "0.9",
    "1.1",
    "2",
    "-2",
    "3",
    "-3.0",
    "10",
    "100",
    "0.001",
    "NaN",
    "inf",
    "-inf",
]


def test_numeric_functions(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    choose = random.Random(1)

    def number():
        size = choose.choice([1, 1, 10, 100, 10_000, 0.01])
        return (
            f"{choose.choice([0, 0, 1]) + choose.uniform(-0.2, 1) * size:.{choose.choice([0, 0, 2, 4, 20])}f}"
        )

    for x, y in [*itertools.product(EDGES, EDGES), *((number(), number()) for _ in range(1500))]:
        for name in ("power", "log"):
            pair.check(f"SELECT {name}(numeric '{x}', numeric '{y}')")
    for x in [*EDGES, *(number() for _ in range(300))]:
        for name in ONE_ARGUMENT:
            pair.check(f"SELECT {name}(numeric '{x}')")
    print(*pair.tally.differences, sep="\n")
    assert len(pair.tally.differences) == 0
    assert not pair.tally.refusals
