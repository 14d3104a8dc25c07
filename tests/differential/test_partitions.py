"""Random trees of partitions, and sessions that meet in one, beside PostgreSQL."""

import random

import pytest
from peers import Pair, Statement
from test_differential import SEEDS, conclude

KEYS = "a", "b", "c"


def tree(rng, name, depth=0):
    """Its PARTITION BY, and the statements that make its partitions."""
    if depth > rng.choice([0, 0, 1]):
        return "", []
    columns = rng.sample(KEYS, rng.choice([1, 1, 2]))
    if is_list := len(columns) == 1 and rng.random() < 0.4:
        values = rng.sample([*map(str, range(10)), "NULL"], 10)
        bounds = [f"FOR VALUES IN ({', '.join(values[i::4])})" for i in range(4)]
    else:
        seconds = ["MINVALUE", "3", "6", "MAXVALUE"]
        cuts = [[str(n), rng.choice(seconds)] for n in sorted(rng.sample(range(10), 4))]
        ends = [", ".join(cut[: len(columns)]) for cut in [["MINVALUE"] * 2, *cuts, ["MAXVALUE"] * 2]]
        bounds = [f"FOR VALUES FROM ({ends[i]}) TO ({ends[i + 1]})" for i in range(5) if rng.random() < 0.85]
    bounds += ["DEFAULT"] * (rng.random() < 0.6)
    rng.shuffle(bounds)
    statements = []
    for number, bound in enumerate(bounds):
        child = f"{name}_{number}"
        clause, below = tree(rng, child, depth + 1)
        statements += [f"CREATE TABLE {child} PARTITION OF {name} {bound} {clause}", *below]
        if rng.random() < 0.1:
            statements.append(f"CREATE INDEX ON {child} ({rng.choice(KEYS)} DESC, id)")
        if not clause and rng.random() < 0.1:
            statements.append(f"ALTER TABLE {child} ADD PRIMARY KEY (id)")
    return f"PARTITION BY {'LIST' if is_list else 'RANGE'} ({', '.join(columns)})", statements


def statement(rng):
    parameters = []

    def value():
        number = None if rng.random() < 0.05 else str(rng.randint(-1, 10))
        if rng.random() < 0.5:
            return number or "NULL"
        parameters.append(number)
        return f"${len(parameters)}::{rng.choice(['int', 'bigint'])}"

    def term():
        column = rng.choice(KEYS)
        return rng.choice(
            [
                lambda: f"t.{column} = {value()}",
                lambda: f"t.{column} {rng.choice(['<', '<=', '>', '>=', '<>'])} {value()}",
                lambda: f"t.{column} BETWEEN {value()} AND {value()}",
                lambda: f"t.{column} IN ({value()}, {value()}, {value()})",
                lambda: f"t.{column} IN (SELECT b FROM t WHERE id < 4)",
                lambda: f"t.{column} IS {rng.choice(['', 'NOT'])} NULL",
                lambda: f"({term()} OR {term()})",
            ]
        )()

    where = " AND ".join(term() for _ in range(rng.choice([1, 1, 2, 3])))
    key, other = rng.choices(KEYS, k=2)
    way = rng.choice(["", "DESC"])
    text = rng.choice(
        [
            f"SELECT tableoid::regclass::text, * FROM t WHERE {where}",
            f"SELECT * FROM t WHERE {where} ORDER BY {key} {way}, id {way} LIMIT 30 FOR UPDATE",
            f"SELECT {key} FROM t WHERE {where} ORDER BY {key} {way} LIMIT 40",
            f"SELECT min({key}), max({key}) FROM t WHERE {where}",
            f"SELECT {key}, sum(n) FROM t WHERE {where} GROUP BY 1",
            f"SELECT count(*), sum(u.id) FROM t LEFT JOIN t u ON u.{key} = t.{other} WHERE {where}",
            f"SELECT id, (SELECT max(id) FROM t u WHERE u.{key} = t.{other}) FROM t WHERE {where}",
            f"UPDATE t SET n = n + 1 WHERE {where}",
            f"UPDATE t SET {key} = ({other} + 3) % 10 WHERE {where} AND id % 5 = {rng.randrange(5)}",
            f"DELETE FROM t WHERE {where} AND id % 97 = {rng.randrange(97)}",
        ]
    )
    return Statement(text, ordered="ORDER BY" in text, parameters=parameters or None)


@pytest.fixture
def servers(lone_node, postgres):
    return lone_node.conninfo(), postgres


def test_random_trees(servers):
    pair = Pair(*servers)
    # PostgreSQL's own pruning loses rows of some of these trees.
    pair.theirs.run("SET enable_partition_pruning = off")
    for rng in (random.Random(f"{seed} {number}") for seed in SEEDS for number in range(3)):
        clause, partitions = tree(rng, "t")
        pair.check(f"CREATE TABLE t (id int, a int, b int, c int, n int DEFAULT 0) {clause}")
        for each in partitions:
            pair.check(each)
        for key in rng.sample(KEYS, 2):
            pair.check(f"CREATE INDEX ON t ({key}{rng.choice(['', ', id'])})")
        for number in range(250):
            values = ", ".join(rng.choices([*map(str, range(10)), "NULL"], k=3))
            pair.check(f"INSERT INTO t VALUES ({number}, {values})")
        for _ in range(200):
            pair.check(statement(rng))
        pair.check("DELETE FROM t WHERE id > 9; SELECT * FROM t ORDER BY a, id; DROP TABLE t")
    conclude(pair.tally)


LEDGER = """
CREATE TABLE t (k int PRIMARY KEY, n int) PARTITION BY RANGE (k);
CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10);
CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (10) TO (20);
CREATE TABLE child (k int REFERENCES t);
INSERT INTO t VALUES (1, 0), (2, 0), (3, 0), (4, 0)
"""


def test_whoever_waits_for_a_row_that_moves_must_retry(servers):
    mover, waiter = Pair(*servers), Pair(*servers)
    mover.check(LEDGER)
    for key, text in enumerate(
        [
            "UPDATE t SET n = 1 WHERE k = 1",
            "DELETE FROM t1 WHERE k = 2",
            "SELECT FROM t WHERE k = 3 FOR UPDATE",
            "INSERT INTO child VALUES (4)",
        ],
        start=1,
    ):
        for first, second in (mover.ours, waiter.ours), (mover.theirs, waiter.theirs):
            first.run(f"BEGIN; UPDATE t SET k = k + 10 WHERE k = {key}")
            second.send(Statement(text))
            while first.run(f"SELECT pg_blocking_pids({second.connection.backend_pid})").rows == [[b"{}"]]:
                assert not second.finished(0.01)
            first.run("COMMIT")
            assert second.receive(Statement(text)).state == "40001"
