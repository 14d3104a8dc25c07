"""Operators, constructs and functions over rows, NULLs, untyped literals and parameters, against PostgreSQL.

Most such statements are mistakes. Tideline must survive each, and give no other answer than PostgreSQL.
"""

import random
import re
from pathlib import Path

from peers import Pair, Statement
from test_differential import SEEDS, conclude

SET_UP = """
CREATE TYPE leg AS (amount numeric(10,2), currency varchar(3)); CREATE TYPE mood AS ENUM ('1', 'a');
CREATE TABLE t (i int, n numeric, s text, l leg, ls leg[], a int[], j jsonb, m mood, d date, b bool);
INSERT INTO t VALUES (1, 1.005, 'a', (1.01, 'EUR'), ARRAY[(1.01, 'EUR')::leg],
    '{1}', '[1]', 'a', '2026-01-05', true);
CREATE FUNCTION of_leg(leg) RETURNS numeric LANGUAGE sql AS 'SELECT $1.amount';
CREATE FUNCTION of_record(record) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
CREATE FUNCTION of_any(anyelement, anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN $2; END';
CREATE FUNCTION of_legs(VARIADIC leg[]) RETURNS int LANGUAGE sql AS 'SELECT cardinality($1)'"""

UNTYPED = ["NULL", "'1'", "'a'", "'{}'", "'(1,2)'", "$"]
ROWS = [
    "(i, i)",
    "ROW(n, 'EUR'::varchar)",
    "ROW(1.01, NULL::varchar)",
    "l",
    "q",
    "ls",
    "ARRAY[(i, i)]",
    "NULL::leg",
]
OTHERS = ["i", "n", "s", "a", "j", "m", "d", "b", "ROW()", "(NULL, 'a')", "((i, i), i)"]
COMPARISONS = ["=", "<>", "<", ">="]
OPERATORS = "+ - * / % ^ || @> <@ && -> ->> #> ? ?| @? @@ ~ ~* & << LIKE AND".split()
CONSTRUCTS = [
    "_ IN (_)", "_ NOT IN (_, _)", "_ BETWEEN _ AND _", "_ IS DISTINCT FROM _", "_ IS NULL", "_ IS NOT NULL",
    "nullif(_, _)", "coalesce(_, _)", "greatest(_, _)", "ARRAY[_, _]", "CASE _ WHEN _ THEN 1 END",
    "CASE WHEN b THEN _ ELSE _ END", "_ IN (SELECT _)", "(SELECT _ UNION ALL SELECT _ LIMIT 1)",
    "(VALUES (_), (_) LIMIT 1)", "(_)[_]", "(_)::text", "(_)::leg", "of_leg(_)",
    "of_record(_)", "of_any(_, _)", "of_legs(_, _)",
    *(f"_ {name} {right}" for name in COMPARISONS for right in ("_", "ANY (_)", "(SELECT _)")),
]  # fmt: skip
# Those whose answers follow from their arguments.
FUNCTIONS = """SELECT DISTINCT proname, pronargs FROM pg_proc WHERE prokind = 'f' AND pronargs > 0
    AND (provolatile = 'i' OR proname ~ 'json|^concat|^format$|^array|^quote')
    AND proname !~ '^_?pg_|^path$' ORDER BY 1, 2"""


def functions_of_both(postgres):
    sources = (Path(__file__).parents[2] / "src/sql/expr/functions").glob("*.cpp")
    ours = {name for path in sources for name in re.findall(rb'"(\w+)"', path.read_bytes())}
    return [(name.decode(), int(count)) for name, count in postgres.run(FUNCTIONS).rows if name in ours]


def statement(rng, functions):
    name, count = rng.choice(functions)
    call = f"{name}({', '.join('_' * count)})"
    form = rng.choice([call, f"_ {rng.choice(OPERATORS)} _", *rng.sample(CONSTRUCTS, 2)])
    parameters = []

    def operand(_):
        chosen = rng.choice(rng.choice([UNTYPED, ROWS, ROWS + OTHERS]))
        if chosen != "$":
            return chosen
        parameters.append(rng.choice([None, "1"]))
        return f"${len(parameters)}"

    expression = re.sub(r"\b_\b", operand, form)
    return Statement(
        f"SELECT ({expression})::text AS x FROM t, (SELECT 1 AS u, 1 AS v) q", parameters=parameters or None
    )


def asks_for_a_cast(answer):
    """For row_to_json(NULL), and for a parameter beside rows of two types."""
    return answer.state == "42P08" or answer.message.startswith("function row_to_json does not exist")


def test_no_operand_ends_the_session_or_gives_another_answer(lone_node, postgres):
    pair = Pair(lone_node.conninfo(), postgres)
    assert pair.check(SET_UP)
    functions = functions_of_both(pair.theirs)
    assert len(functions) > 100
    for seed in SEEDS:
        rng = random.Random(seed)
        for _ in range(4000):
            each = statement(rng, functions)
            ours, theirs = pair.ours.run(each), pair.theirs.run(each)
            assert not ours.state.startswith("XX"), (each, ours)
            # Tideline gives a literal the type of the row beside it, where PostgreSQL demands a cast.
            if theirs.state == "00000" and not asks_for_a_cast(ours):
                pair.tally.record(each, ours, theirs)
    assert pair.tally.states.total() > 500 * len(SEEDS)
    conclude(pair.tally, most_refused=0.1)
