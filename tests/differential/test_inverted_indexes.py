"""Random documents and arrays, searched through indexes USING gin while they change."""

import json
import random

import pytest
from peers import Pair, Statement

KEYS = ["a", "b", "", 'q"', "x" * 60 + "1", "x" * 60 + "2"]
SCALARS = [1, 1.0, 2, True, None, *KEYS]
INDEXES = {
    "both": "j, a",
    "paths": "j jsonb_path_ops, (j -> 'a'), a array_ops",
}


def document(source, depth):
    kind, size = source.randrange(3 if depth else 1), source.randrange(4)
    if kind == 1:
        return [document(source, depth - 1) for _ in range(size)]
    if kind == 2:
        return {source.choice(KEYS[:4]): document(source, depth - 1) for _ in range(size)}
    return source.choice(SCALARS)


def array(source):
    elements = source.choices([*map(json.dumps, KEYS), "NULL"], k=source.randrange(4))
    return "{" + ",".join(elements) + "}"


def path_test(source, start):
    steps = source.choices([".a", ".b", '."q\\""', "[*]", "[0]", ".*", ".size()"], k=source.randrange(3))
    return f"{start}{''.join(steps)} {source.choice(['==', '==', '!='])} {json.dumps(source.choice(SCALARS))}"


def condition(source):
    """With a place for its value, and that value."""
    first, second, inner = path_test(source, "$"), path_test(source, "$"), path_test(source, "@")
    paths = [first, f"{first} && {second}", f"{first} || {second}", f"!({first})", f"strict {first}"]
    paths += [f"$.a ? ({inner})", f"$.* ? ({inner})", f"exists($ ? ({inner}))"]
    forms, value = source.choice(
        [
            (["j @> {}", "{} <@ j", "j <@ {}", "j -> 'a' @> {}"], json.dumps(document(source, 2))),
            (["j ? {}"], source.choice(KEYS)),
            (["j ?| {}", "j ?& {}"], array(source)),
            (["a @> {}", "a <@ {}", "{} @> a", "a && {}", "a = {}"], array(source)),
            (["j @@ {}", "j @? {}"], source.choice(paths)),
        ]
    )
    return source.choice(forms), value


@pytest.mark.parametrize("parts", INDEXES.values(), ids=INDEXES.keys())
def test_searches_and_writes(lone_node, postgres, parts):
    pair, source = Pair(lone_node.conninfo(), postgres), random.Random(parts)
    pair.check(f"CREATE TABLE t (id serial {'' if 'ops' in parts else 'PRIMARY KEY'}, j jsonb, a text[])")
    # PostgreSQL has no index, and so tests every row.
    assert pair.ours.run(f"CREATE INDEX i ON t USING gin ({parts})").state == "00000"
    pair.check("SET enable_seqscan = off")

    def row():
        return f"('{json.dumps(document(source, 3))}', '{array(source)}')"

    indexed = 0
    for _ in range(20):
        pair.check(f"INSERT INTO t (j, a) VALUES (NULL, NULL), {', '.join(row() for _ in range(40))}")
        for write in (f"UPDATE t SET (j, a) = {row()} WHERE", "DELETE FROM t WHERE id % 3 = 0 AND"):
            form, value = condition(source)
            pair.check(Statement(f"{write} {form.format('$1')}", parameters=[value]))
        for _ in range(50):
            terms = [condition(source) for _ in range(source.choice([1, 1, 2]))]
            where = " AND ".join(form.format(f"${i}") for i, (form, _) in enumerate(terms, 1))
            query, values = f"SELECT id FROM t WHERE {where}", [value for _, value in terms]
            pair.check(Statement(query, ordered=False, parameters=values))
            indexed += "using i" in str(pair.ours.run(Statement(f"EXPLAIN {query}", parameters=values)).rows)
    assert not pair.tally.differences
    assert not pair.tally.refusals
    assert pair.tally.states.keys() == {"00000"}
    assert indexed > 500
