"""A short run must break no rule, and each rule must catch a doctored copy of its record."""

import json

from .model import DENIED, WRITERS
from .rules import RULES, Record, lengths, violations
from .run import Run, tally


def doctors(record):
    """For each rule, a change to one event or a new event that breaks it."""
    saved = next(write for write in record.writes.values() if write["outcome"] == "saved")
    early, last = record.snapshots[0], record.snapshots[-1]
    answered = next(seen for seen in record.snapshots if seen["answers"])
    restored = next(seen for seen in record.snapshots if "target" in seen)
    probe, afterwards = record.of("probe")[0], {"sent": last["ended"] + 1e6, "ended": last["ended"] + 2e6}
    question, answer = answered["answers"][0]
    unsaved = [[lengths(last)[0], -WRITERS], *last["heads"][1:]]

    def only(writer):
        heads = [head if w == writer else [0, 0] for w, head in enumerate(last["heads"])]
        return early | {"heads": heads, "answers": []}

    return [
        ("lost write", saved | {"token": -1}),
        ("refused write appears", saved | {"outcome": "refused"}),
        ("sequence value reused", saved | {"number": record.entries[0][3]}),
        ("discarded write shown", last | {"heads": unsaved}),
        ("commits out of order", only(0)),
        ("order against real time", last | {"sent": 0, "ended": 0}),
        ("order against real time", only(0) | afterwards),
        ("node went back", early | afterwards | {"node": last["node"], "fresh": False}),
        ("stale state", early | afterwards | {"node": "another", "fresh": True}),
        ("mixed state", answered | {"answers": [[question, [*answer[:-1], "other"]]]}),
        ("mixed state", restored | {"entries": restored["entries"][1:]}),
        ("wrong table or right", probe | {"answer": -2}),
        ("wrong table or right", probe | {"forbidden": 0}),
        ("restores disagree", restored | {"heads": [[0, 0]] * WRITERS}),
        ("needed log deleted", {"kind": "log", "start_before": 0, "start": 2, "needed_from": 1}),
        ("needless resync", {"kind": "rejoin", "method": "resync", "had_data": True}),
        ("unexpected error", {"kind": "error", "code": "XX000"}),
        ("command failed", {"kind": "command", "code": 1}),
    ]


def test_a_recorded_run_keeps_the_promises_and_a_doctored_one_does_not(new_shard, folder):
    shard = new_shard().up(settings=["cache_size=16MiB", "redo_distance=16MiB"])
    run = Run(shard, folder, seed=1, cells_each=10_000, pace=0.2)
    run.load(0, ["diverge", "crash_all", "empty_disk", "switchover"], backup_gap_s=2)
    run.read_all_nodes()
    run.restore_some(1)
    print(json.dumps(tally(run.events)))
    assert violations(run.events) == {}

    record = Record(run.events)
    assert any(probe["forbidden"] == DENIED for probe in record.of("probe"))
    cases = doctors(record)
    assert {name for name, _ in cases} == set(RULES)
    for name, event in cases:
        assert any(True for _ in RULES[name](Record([*run.events, event]))), name
