"""Tideline against PostgreSQL 18: the same rows, column names and types, tags and SQLSTATEs.

For a long run: TIDELINE_SEEDS=1-100 pytest -s tests/differential
"""

import os
import random
from pathlib import Path

import pytest
from bulk import Bulk
from expressions import expression_statement, sample_table
from grammars import GRAMMARS
from key_schedules import KeySchedules, further_lock_step, key_step, table_lock_step
from literals import ZONES
from migrations import Migrations
from peers import Pair, Tally
from planning import Planning
from psycopg import pq
from schedules import Schedules, advisory_step, step
from statements import Statements
from triggers import CascadingTriggerSchedules, Triggers, TriggerSchedules

FIRST_SEED, LAST_SEED = map(int, os.environ.get("TIDELINE_SEEDS", "1-3").split("-"))
SEEDS = range(FIRST_SEED, LAST_SEED + 1)
CASES = sorted(Path(__file__).parent.glob("cases/*.sql"))


def conclude(tally, most_refused=0):
    total = tally.states.total()
    print(f"\n{total} statements, {tally.states['00000']} without error, {tally.refusals.total()} refused")
    print(*(f"{count:7} {message}" for message, count in tally.refusals.most_common()), sep="\n")
    print(*tally.differences, sep="\n")
    assert len(tally.differences) == 0
    assert tally.refusals.total() <= most_refused * total


@pytest.fixture
def servers(lone_node, postgres):
    return lone_node.conninfo(), postgres


def test_written_cases(servers):
    """Each line of a file is one query."""
    pair = Pair(*servers)
    for path in CASES:
        for line in path.read_text().splitlines():
            if line and not line.startswith("--"):
                pair.check(line)
        # In a failed transaction, the two would agree on all that follows.
        assert pair.theirs.connection.transaction_status == pq.TransactionStatus.IDLE, path.name
    assert pair.tally.states.total() > len(CASES) > 0
    conclude(pair.tally)


def test_plans_over_skewed_tables(servers):
    pair = Pair(*servers)
    for statement in Planning.TABLES:
        assert pair.check(statement)
    for seed in SEEDS:
        source = Planning(random.Random(seed))
        for _ in range(120):
            for statement in source.next():
                pair.check(statement)
    assert pair.tally.states["00000"] == pair.tally.states.total()
    conclude(pair.tally)


def test_expressions(servers):
    pair = Pair(*servers)
    for seed in SEEDS:
        rng = random.Random(seed)
        for statement in sample_table(rng):
            pair.check(statement)
        for _ in range(3000):
            pair.check(expression_statement(rng))
    # The generator strays a little outside what is supported, such as into the fields of an infinite time.
    conclude(pair.tally, most_refused=0.005)


def test_patterns_and_paths(servers):
    pair = Pair(*servers)

    def written_by(statement):
        rows = pair.theirs.run(statement).rows
        return (rows[0][0] or b"").decode() if rows else "1"

    for seed in SEEDS:
        rng = random.Random(seed)
        for grammar in GRAMMARS * 300:
            for statement in grammar(rng, written_by):
                pair.check(statement)
    # Such as the ISO week of an interval.
    conclude(pair.tally, most_refused=0.02)


@pytest.mark.parametrize(
    ("generator", "count"),
    [(Statements, 1000), (Bulk, 25), (Migrations, 1000)],
    ids=["small", "bulk", "migrations"],
)
def test_queries_writes_and_schema_changes(servers, generator, count):
    tally = Tally()
    for seed in SEEDS:
        pair, source = Pair(*servers), generator(random.Random(seed))
        pair.check(f"SET TIME ZONE '{ZONES[seed % len(ZONES)]}'")
        agreed = all(map(pair.check, source.tables()))
        for _ in range(count):
            # After a difference the two may hold different data.
            failed = pair.theirs.connection.transaction_status == pq.TransactionStatus.INERROR
            agreed = agreed and pair.check(source.next(failed))
        pair.check("ROLLBACK")
        tally += pair.tally
    conclude(tally)


def test_triggers_fire_in_the_same_order_and_see_the_same(servers):
    pair = Pair(*servers)
    ours, theirs, fired = [], [], 0
    for peer, heard in ((pair.ours, ours), (pair.theirs, theirs)):
        peer.connection.notice_handler = lambda notice, heard=heard: heard.append(
            notice.error_field(pq.DiagnosticField.MESSAGE_PRIMARY)
        )
    # So that it takes rows in the order of their keys too.
    pair.theirs.run("SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off")
    for seed in SEEDS:
        source = Triggers(random.Random(seed))
        for _ in range(20):
            story = list(source.tables())
            assert all(map(pair.check, story)), pair.tally
            for _ in range(40):
                story.append(
                    source.next(pair.theirs.connection.transaction_status == pq.TransactionStatus.INERROR)
                )
                ours.clear()
                theirs.clear()
                agreed = pair.check(story[-1])
                calls = [[each for each in heard if each.startswith(b"fired")] for heard in (ours, theirs)]
                assert calls[0] == calls[1], "\n".join(map(str, story[2:] + pair.tally.differences))
                assert agreed, "\n".join(map(str, story[2:] + pair.tally.differences))
                fired += len(calls[0])
            pair.check("ROLLBACK")
    print(f"\n{fired} triggers fired")
    assert fired > 0
    conclude(pair.tally)


@pytest.mark.parametrize(
    ("kind", "steps"),
    [
        (Schedules, step),
        (Schedules, advisory_step),
        (KeySchedules, key_step),
        (Schedules, table_lock_step),
        (Schedules, further_lock_step),
        (TriggerSchedules, step),
        (CascadingTriggerSchedules, key_step),
    ],
    ids=["rows", "advisory", "keys", "tables", "further locks", "triggers", "cascading triggers"],
)
def test_concurrent_schedules(servers, lone_node, kind, steps):
    def waits(pid):
        return any(
            session["id"] == pid and session["waiting_for_lock"]
            for session in lone_node.json("sessions", "list")
        )

    schedules = kind(*servers, waits, steps)
    for seed in SEEDS:
        rng = random.Random(seed)
        for _ in range(10):
            schedules.run(rng)
    print(f"\n{dict(schedules.events)}, {schedules.tally.states['40001']} serialization failures")
    conclude(schedules.tally)
    assert schedules.events["waits"] > 0
