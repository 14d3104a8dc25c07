"""Random schemas against themselves: each index against a scan, and a loaded dump against the original."""

import random
import subprocess

from peers import Peer
from postgres import postgres_program
from test_differential import SEEDS


def given(peer, text):
    answer = peer.run(text)
    assert answer.state == "00000", f"{text}: {answer.message}"
    return answer.rows


def function(head, body):
    return f"CREATE OR REPLACE FUNCTION {head} RETURNS text IMMUTABLE LANGUAGE plpgsql AS $${body}$$"


INDEXED = f"""
DROP TABLE IF EXISTS t, prices CASCADE; DROP TYPE IF EXISTS state, code CASCADE;
DROP FUNCTION IF EXISTS inner_one(int);
CREATE TYPE state AS ENUM ('s0', 's1'); CREATE DOMAIN code AS int; CREATE TABLE prices (price numeric(9, 0));
CREATE TABLE t (id serial PRIMARY KEY, n int) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (20); CREATE TABLE high PARTITION OF t DEFAULT;
INSERT INTO t (n) VALUES (9); -- It stays, since an unfit function is refused only when it first runs.
{function("inner_one(x numeric, step int = 1)", "BEGIN RETURN x + step; END")}
"""
FORGIVING = "EXCEPTION WHEN OTHERS THEN RETURN 'bad'; END"
BODIES = [
    "BEGIN RETURN inner_one(x); END",
    f"BEGIN RETURN 12 / x || inner_one(x); {FORGIVING}",
    f"BEGIN RETURN ('2027-01-0' || x::text)::date - date '2027-01-01'; {FORGIVING}",
    "DECLARE p prices.price%TYPE := x / 7.0; BEGIN RETURN p; END",
    "DECLARE p prices; BEGIN p.price := x / 7.0; RETURN p.price; END",
    f"DECLARE c code; BEGIN c := x; RETURN c; {FORGIVING}",
    f"DECLARE s state; BEGIN s := 's' || x::text; RETURN 'good'; {FORGIVING}",
]


def index_step(rng):
    n, other, which = rng.randrange(8), rng.randrange(8), rng.randrange(len(BODIES))
    return rng.choice(
        [
            f"CREATE INDEX by_{which} ON t (f{which}(n))",
            f"CREATE INDEX by_{which} ON t (f{which}(n)) INCLUDE (n)",
            f"DROP INDEX by_{which}",
            f"INSERT INTO t (n) SELECT generate_series(0, {n})",
            f"UPDATE t SET n = {n} WHERE n = {other}",
            f"DELETE FROM t WHERE n = {n}",
            function(f"inner_one(x numeric, step int = {n})", "BEGIN RETURN x + step; END"),
            function("inner_one(x int)", f"BEGIN RETURN {n}; END"),
            "DROP FUNCTION inner_one(int)",
            f"ALTER TABLE prices ALTER price TYPE numeric(9, {n % 3})",
            f"ALTER DOMAIN code ADD CONSTRAINT small CHECK (VALUE < {n})",
            "ALTER DOMAIN code DROP CONSTRAINT small",
            f"ALTER TYPE state ADD VALUE 's{n}'",
            f"ALTER TYPE state RENAME VALUE 's{n % 2}' TO 's{other}'",
        ]
    )


def test_each_index_agrees_with_a_scan(lone_node):
    peer, compared = Peer(lone_node.conninfo()), 0
    given(peer, "SET enable_seqscan = off")
    for rng in (random.Random(f"{seed} {number}") for seed in SEEDS for number in range(4)):
        given(peer, INDEXED)
        for which, body in enumerate(BODIES):
            given(peer, function(f"f{which}(x int)", body))
        story = []
        for _ in range(60):
            story.append(index_step(rng))
            state = peer.run(story[-1]).state
            assert state == "00000" or not story[-1].startswith(("INSERT", "UPDATE", "DELETE")), story
            for (which,) in given(
                peer, "SELECT substr(indexname, 4) FROM pg_indexes WHERE indexname ~ '^by_'"
            ):
                call = f"f{which.decode()}(n)"
                for value, count in given(peer, f"SELECT {call} || '', count(*) FROM t GROUP BY 1"):
                    found = given(peer, f"SELECT count(*) FROM t WHERE {call} = '{value.decode()}'")
                    assert found == [[count]], story
                    compared += 1
    assert compared > 100


DUMPED = """
DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s;
CREATE TYPE pair AS (a int, b float8);
CREATE TABLE t (id int PRIMARY KEY, i int, h smallint, v varchar, r pair);
INSERT INTO t VALUES (1, 1, 1, 'a', '(1,0.5)'), (2, 2, NULL, '', '(1,)'),
    (3, NULL, 3, NULL, '(,)'), (4, 4, 4, 'b', NULL)
"""
PARAMETERS = ["x int", "x bigint", "x smallint", "x float8", "x varchar", "x pair", "x bool", "x int[]"]


def stored_expression(rng):
    def value():
        return rng.choice(["i", "h", "v", "7", "1.5", "i + h", "(r).a", "v || 'x'"])

    row = rng.choice(["r", "ROW(i, h)::pair", "coalesce(r, '(,0.1)')"])
    test = rng.choice(["IS NULL", "IS NOT NULL", "IS DISTINCT FROM NULL", "IS NOT DISTINCT FROM NULL"])
    return rng.choice(
        [
            f"f({value()})",
            f"f(x => {value()})",
            f"f(length(f({value()})))",
            f"({row} {test})::text",
            f"CASE WHEN {value()} {test} THEN f({value()}) END",
        ]
    )


def test_a_stored_expression_keeps_its_meaning_through_overloads_and_a_dump(lone_node):
    conninfo = lone_node.conninfo()
    peer = Peer(conninfo)

    def overload(parameters):
        for parameter in parameters:
            given(peer, function(f"f({parameter})", f"BEGIN RETURN '{parameter}'; END"))

    for rng in (random.Random(f"{seed} {number}") for seed in SEEDS for number in range(2)):
        given(peer, DUMPED)
        parameters = rng.sample(PARAMETERS, 6)
        overload(["x numeric", "x text", *parameters[:2]])
        expressions = {f"e{n}": stored_expression(rng) for n in range(12)}
        for name, text in list(expressions.items()):
            if peer.run(f"SELECT {text} FROM t").state == "42725":  # Two overloads fit it equally well.
                del expressions[name]
        listed = ", ".join(f"{text} AS {name}" for name, text in expressions.items())
        expected = given(peer, f"SELECT {listed} FROM t ORDER BY id")
        given(peer, f"CREATE VIEW plain AS SELECT id, {listed} FROM t")
        given(peer, f"CREATE MATERIALIZED VIEW kept AS SELECT id, {listed} FROM t")
        for name, text in expressions.items():
            given(peer, f"ALTER TABLE t ADD {name} text GENERATED ALWAYS AS ({text}) STORED")
        overload(parameters[2:])
        given(
            peer,
            f"UPDATE t SET i = i, h = h, v = v, r = r; ALTER TABLE t RENAME {rng.choice('ihvr')} TO other",
        )
        given(peer, "REFRESH MATERIALIZED VIEW kept")
        queries = [
            f"SELECT {', '.join(expressions)} FROM {name} ORDER BY id" for name in ("t", "plain", "kept")
        ]
        assert [given(peer, query) for query in queries] == [expected] * 3, listed

        dump = subprocess.check_output([postgres_program("pg_dump"), "--schema=s", conninfo])
        given(peer, "DROP SCHEMA s CASCADE")
        subprocess.run(
            [postgres_program("psql"), "-Xq", "-vON_ERROR_STOP=1", conninfo], input=dump, check=True
        )
        assert [given(peer, query) for query in queries] == [expected] * 3, listed
