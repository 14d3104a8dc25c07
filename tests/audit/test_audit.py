"""A short audit, and proof that the checker notices each kind of lie in its record."""

import copy
import re
import signal
import tempfile
from pathlib import Path
from threading import Event

import pytest

from bench.tools import SCRATCH, prepare_path
from tests.support.harness import LocalShard, eventually, require_tool

from .checker import check, length
from .clients import connect
from .run import Audit, Options, audit


@pytest.fixture(scope="module")
def record():
    prepare_path()
    require_tool("pgbench")
    faults = ["diverge", "switch_over", "empty_primary", "long_absence", "forget_writes"]
    with tempfile.TemporaryDirectory(prefix="tideline-audit-", dir=SCRATCH) as scratch:
        return audit(Options(7, Path(scratch), seconds=0, faults=faults, standbys=2, clients=2, rows=20_000))


@pytest.mark.xdist_group("record")
def test_every_promise_holds(record):
    assert check(record) == {}
    assert record.counts["changes of primary"] >= 3
    assert record.counts["restores to the archive's end"] == 1


def test_a_fault_that_waits_for_a_hung_archivist_is_reported_with_evidence(folder, shard):
    options = Options(7, folder, seconds=0, faults=["lose_repository"], step_limit=3)
    run = Audit(options, LocalShard(shard.dir), [])
    holding = Event()

    def read_a_frozen_node():
        with run.archivist.repo_present, connect(shard.conninfo("n3")) as db:
            shard.signal("n3", signal.SIGSTOP)
            shard.await_state("n3", "down")
            holding.set()
            db.execute("SELECT 1")

    run.spawn(read_a_frozen_node)
    eventually("the lock is held", holding.is_set)
    run.steps.begin("the faults")
    with run.steps:
        run.guarded(run.disturb)
    shard.signal("n3", signal.SIGCONT)
    run.threads[0].join()

    [(rule, detail)] = run.record.complaints
    assert rule == "stuck or failed" and "lose_repository has taken" in detail
    evidence = (folder / "stall.txt").read_text()
    assert "in read_a_frozen_node" in evidence
    assert re.search(r"shard-n3: pid \d+, T", evidence)


def saved(record):
    return next(attempt for attempt in record.attempts if attempt.outcome == "saved")


def last_view(record):
    return max((view for view in record.views if view.facts and view.source == "n1"), key=length)


def first_view(record):
    return min(record.views, key=length)


def replay_old_view(record, **changes):
    view = copy.deepcopy(first_view(record))
    view.asked = view.answered = max(view.answered for view in record.views) + 1
    record.views.append(view)
    vars(view).update({name: view.asked if value is ... else value for name, value in changes.items()})


def show_one_writer_late(record):
    view = last_view(record)
    view.made[view.made.index(max(view.made))] = 0


def repeat_ticket(record):
    next(a for a in record.attempts if a.ticket != saved(record).ticket).ticket = saved(record).ticket


def restore_too_much(record):
    vars(last_view(record)).update(source="restore", lacks_sent_after=saved(record).commit_sent)


LIES = {
    "lost write": lambda r: r.stored.clear(),
    "lost background write": lambda r: setattr(
        r.tallies["bulk"], "stored", r.tallies["bulk"].acknowledged - 1
    ),
    "surplus background write": lambda r: vars(r.tallies["bulk"]).update(acknowledged=0, in_doubt=0),
    "paid twice": lambda r: r.stored.append(r.stored[0]),
    "refused write appears": lambda r: setattr(saved(r), "outcome", "refused"),
    "altered write": lambda r: setattr(saved(r), "ticket", -1),
    "false duplicate": lambda r: vars(saved(r)).update(outcome="duplicate", number=10**9),
    "sequence value reused": repeat_ticket,
    "mixed state": lambda r: last_view(r).facts.update(accounts="1"),
    "discarded write shown": lambda r: setattr(last_view(r), "attempts", [-1] * len(last_view(r).made)),
    "commits out of order": show_one_writer_late,
    "order ignores real time": show_one_writer_late,
    "node went back": lambda r: replay_old_view(r, source="n1"),
    "stale read": lambda r: replay_old_view(r, source="n9", holds_acknowledged_by=...),
    "restore stops early": lambda r: replay_old_view(r, source="restore", holds_acknowledged_by=...),
    "restore goes too far": restore_too_much,
    "uncommitted write shown": lambda r: vars(last_view(r)).update(asked=1, answered=1),
    "log deleted": lambda r: setattr(r.holds[0], "kept", r.holds[0].needed + 1),
}


@pytest.mark.parametrize("rule", LIES)
@pytest.mark.xdist_group("record")
def test_a_doctored_record_is_caught(record, rule):
    doctored = copy.deepcopy(record)
    LIES[rule](doctored)
    assert rule in check(doctored)
