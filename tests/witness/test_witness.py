"""The run, and proof that the judge objects to a spoiled record."""

import copy
import os
import time
from collections import Counter
from dataclasses import replace

from .books import LANES, judge
from .run import FAULTS, Run

SECONDS = float(os.environ.get("WITNESS_SECONDS", 0))
SEED = int(os.environ.get("WITNESS_SEED", 1))
SHORT = (Run.strand_primary, Run.freeze_helper, Run.block_pipelines, Run.hold_snapshots)


def test_what_pipelines_were_told_holds_through_faults_and_a_rollback(folder, spawn, new_shard):
    run = Run(folder, spawn, new_shard, SEED, rows=200_000 if SECONDS else 60_000)
    deadline = time.monotonic() + SECONDS
    while True:
        with run.clients():
            run.interrupt_start()
            for fault in run.draw.sample(FAULTS, len(FAULTS)) if SECONDS else SHORT:
                run.inflict(fault)
            run.inflict(Run.back_up_and_restore)
            point = run.mark()
            run.inflict(Run.kill_primary)
        run.shard.run("compare")
        run.roll_back(point)
        if time.monotonic() > deadline:
            break
    with run.clients():
        run.interrupt_start()
        run.inflict(Run.kill_all)
    run.shard.run("compare")

    saved = {write.token for record in run.records for write in record.writes if write.outcome == "saved"}
    logs = "".join(log.read_text() for log in folder.glob("ledger-*-serve.log"))
    totals = Counter(saved=len(saved), reads=sum(len(record.reads) for record in run.records))
    totals["rewinds"] = logs.count("rewinding -> catching_up")
    print(dict(totals + run.counts))
    for record in run.records:
        assert not {rule: (len(found), found[0]) for rule, found in judge(record).items()}
    last = run.records[-1]
    small = replace(last, writes=[first_saved(last), *last.writes[-500:]], reads=last.reads[-100:])
    for rule, spoil in SPOILERS.items():
        record = copy.deepcopy(small)
        spoil(record)
        assert rule in judge(record), rule


def first_saved(record):
    return next(write for write in record.writes if write.outcome == "saved")


def last_read(record):
    return record.reads[-1]


def add_early_read(record, **changes):
    record.reads.append(replace(last_read(record), heads=[[0, 0]] * LANES, contents=[], **changes))


SPOILERS = {
    "gap in a lane": lambda record: record.steps.pop(0),
    "lost write": lambda record: setattr(first_saved(record), "n", 0),
    "refused write appears": lambda record: setattr(first_saved(record), "outcome", "refused"),
    "acknowledged alone": lambda record: record.alone.append((0, time.monotonic())),
    "shown alone": lambda record: record.alone.append((0, time.monotonic())),
    "restore goes too far": lambda record: setattr(last_read(record), "holds_none_after", 1),
    "stale read": lambda record: add_early_read(record, holds_all_before=time.monotonic()),
    "node went back": lambda record: add_early_read(record, sent=time.monotonic()),
    "discarded write shown": lambda record: last_read(record).heads[0].reverse(),
    "wrong large value": lambda record: last_read(record).contents[0].reverse(),
    "wrong cold rows": lambda record: last_read(record).contents[1].reverse(),
    "commits out of order": lambda record: last_read(record).heads.__setitem__(0, [0, 0]),
}
