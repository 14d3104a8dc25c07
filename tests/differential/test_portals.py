"""Statements and portals, stepped through at random on Tideline and PostgreSQL 18, beside other writers."""

import os
import random

from messages import SYNC, Wire, bind, describe, execute, parse, query

FIRST_SEED, LAST_SEED = map(int, os.environ.get("TIDELINE_SEEDS", "1-3").split("-"))
TABLES = """DROP TABLE IF EXISTS child, t, other;
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 4) i;
    CREATE TABLE child (parent int REFERENCES t ON DELETE CASCADE); INSERT INTO child VALUES (1), (2);
    CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (0)"""
CONTENTS = "SELECT id, (SELECT count(*) FROM child WHERE parent = id), n FROM t ORDER BY id"
STATEMENTS = (
    "SELECT * FROM t ORDER BY id",
    "SELECT id FROM other ORDER BY id",
    "SELECT (SELECT sum(n) FROM t), count(*) FROM child",
    "UPDATE t SET n = n + 1 RETURNING 0",
    "UPDATE t SET n = n + 10 WHERE id = 3",
    "DELETE FROM t WHERE id = (SELECT min(id) FROM t) RETURNING *",
    "INSERT INTO child VALUES (4), (2) RETURNING 0",
    "WITH a AS (UPDATE t SET n = -n WHERE id = 4 RETURNING n), b AS (DELETE FROM child) TABLE a",
    "FETCH 3 FROM c",
    "SHOW lock_timeout",
)
OPENING = "DECLARE c CURSOR FOR SELECT id, n FROM t ORDER BY id; SAVEPOINT s"
BETWEEN = (
    "UPDATE t SET n = n + 100",
    f"CLOSE c; {OPENING}",
    "SAVEPOINT s",
    "ROLLBACK TO s",
    CONTENTS,
)
MIGRATIONS = ("ADD extra int", "RENAME id TO key; ALTER TABLE t RENAME key TO id", "ALTER n TYPE bigint")


def episode(rng):
    """Gives each request, and whether the other session sends it."""
    yield query(TABLES), True
    yield query(f"DEALLOCATE ALL; BEGIN; {OPENING}"), False
    for number, text in enumerate(STATEMENTS):
        yield parse(f"s{number}", text) + SYNC, False
    yield query("COMMIT"), False
    if rng.random() < 0.3:
        yield query(f"ALTER TABLE t {rng.choice(MIGRATIONS)}"), True
    yield (
        query(f"BEGIN ISOLATION LEVEL {rng.choice(['READ COMMITTED', 'REPEATABLE READ'])}; {OPENING}"),
        False,
    )
    portals = {}
    for step in range(25):
        choice, name = rng.random(), rng.choice([*portals, "absent"] if len(portals) < 2 else [*portals])
        if choice < 0.3 or name == "absent":
            portals[f"p{step}"] = number = rng.randrange(len(STATEMENTS))
            yield (
                describe("S", f"s{number}") * rng.randrange(2) + bind(f"p{step}", f"s{number}") + SYNC,
                False,
            )
        elif choice < 0.55:
            yield describe("P", name) + execute(name, rng.randrange(3)) + SYNC, False
        elif choice < 0.65 and portals[name] in (0, 1, 2, 3, 5, 6, 7):
            yield query(f"{rng.choice(['FETCH', 'MOVE'])} {rng.choice(['1', 'ALL'])} FROM {name}"), False
        elif choice < 0.75:
            yield query(f"INSERT INTO other VALUES ({step + 1})"), True
        else:
            yield query(rng.choice(BETWEEN)), False
    yield query(f"COMMIT; {CONTENTS}"), False


def test_portals_step_by_step(lone_node, postgres):
    ours, theirs = lone_node.conninfo(), postgres
    with Wire(ours) as own, Wire(ours) as other, Wire(theirs) as their_own, Wire(theirs) as their_other:
        for seed in range(FIRST_SEED, LAST_SEED + 1):
            rng = random.Random(seed)
            for _ in range(40):
                history = []
                for request, by_other in episode(rng):
                    history.append(request)
                    expected = (their_other if by_other else their_own).ask(request)
                    assert (other if by_other else own).ask(request) == expected, (
                        f"seed {seed}: {history[12:]}"
                    )
                    if expected[-1] == ("Z", "E"):
                        # PostgreSQL keeps a portal that has failed, and Tideline closes it.
                        for session in (own, their_own):
                            session.ask(query("ROLLBACK"))
                        break


def test_a_write_that_fails_returns_no_row(lone_node, postgres):
    with Wire(lone_node.conninfo()) as ours, Wire(postgres) as theirs:
        for session in ours, theirs:
            session.ask(query(TABLES))
        for text in (
            "INSERT INTO child VALUES (4), (9) RETURNING 0",
            "INSERT INTO other VALUES (1), (0) RETURNING id",
            "WITH a AS (INSERT INTO child VALUES (9)) SELECT 1",
        ):
            for request in query(text), parse("", text) + bind("", "") + execute("", 0) + SYNC:
                assert ours.ask(request) == theirs.ask(request), text
