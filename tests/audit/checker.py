"""Holds a record against the promises. It knows nothing of the engine, and talks to no node."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise

from .ledger import WRITERS, Model
from .record import Attempt, Record, View

Findings = Iterator[tuple[str, object]]


def check(record: Record) -> dict[str, list[str]]:
    """The violations of each rule that has any."""
    found = defaultdict(list)
    for rules in (writes, tallies, tickets, contents, order, real_time, retention):
        for rule, detail in rules(record):
            found[rule].append(str(detail))
    for rule, detail in record.complaints:
        found[rule].append(detail)
    return dict(found)


def winners(record: Record) -> dict[tuple[int, int], int]:
    return {(writer, number): attempt for writer, number, attempt, _ in record.stored}


def writes(record: Record) -> Findings:
    stored = winners(record)
    if len(stored) != len(record.stored):
        yield "paid twice", f"{len(record.stored)} rows for {len(stored)} keys"
    tried = {(attempt.writer, attempt.number, attempt.id): attempt for attempt in record.attempts}
    for row in record.stored:
        attempt = tried.get((row[0], row[1], row[2]))
        if attempt is None or attempt.outcome not in ("saved", "unknown"):
            yield "refused write appears", (row, attempt)
        elif attempt.ticket != row[3]:
            yield "altered write", (row, attempt)
    for attempt in record.attempts:
        winner = stored.get((attempt.writer, attempt.number))
        if attempt.outcome == "saved" and winner != attempt.id:
            yield "lost write", attempt
        if attempt.outcome == "duplicate" and (winner is None or winner > attempt.id):
            yield "false duplicate", attempt


def tallies(record: Record) -> Findings:
    for name, tally in record.tallies.items():
        if tally.stored is None or tally.stored < tally.acknowledged:
            yield "lost background write", (name, tally)
        elif tally.stored > tally.acknowledged + tally.in_doubt:
            yield "surplus background write", (name, tally)


def tickets(record: Record) -> Findings:
    given = sorted((a for a in record.attempts if a.ticket is not None), key=lambda a: a.ticket or 0)
    for first, second in pairwise(given):
        if first.ticket == second.ticket:
            yield "sequence value reused", (first, second)


def contents(record: Record) -> Findings:
    model, stored = Model(record.seed), winners(record)
    for view in record.views:
        if min(view.made) < 0:
            yield "mixed state", view
            continue
        for name, shown in view.facts.items():
            if shown != (expected := model.fact(name, view.made)):
                yield "mixed state", f"{name} should be {expected} in {view}"
        for writer, (count, attempt) in enumerate(zip(view.made, view.attempts, strict=True)):
            if count and stored.get((writer, count)) != attempt:
                yield "discarded write shown", f"writer {writer} in {view}"


def length(view: View) -> int:
    return sum(view.made)


def longer_of(a: View, b: View) -> View:
    return max(a, b, key=length)


def is_prefix(shorter: View, longer: View) -> bool:
    return all(a <= b for a, b in zip(shorter.made, longer.made, strict=True))


def order(record: Record) -> Findings:
    for shorter, longer in pairwise(sorted(record.views, key=length)):
        if not is_prefix(shorter, longer):
            yield "commits out of order", (shorter, longer)
    by_source: dict[str, list[View]] = defaultdict(list)
    for view in sorted(record.views, key=lambda view: view.answered):
        by_source[view.source].append(view)
    for views in by_source.values():
        answered = [view.answered for view in views]
        longest = list(accumulate(views, longer_of))
        for view in views:
            if (before := bisect_left(answered, view.asked)) and not is_prefix(longest[before - 1], view):
                yield "node went back", (longest[before - 1], view)


def real_time(record: Record) -> Findings:
    stored = winners(record)
    sent: dict[tuple[int, int], float] = {}
    confirmed: dict[tuple[int, int], Attempt] = {}
    for attempt in record.attempts:
        key = attempt.writer, attempt.number
        if stored.get(key) == attempt.id and attempt.commit_sent is not None:
            sent[key] = attempt.commit_sent
        if attempt.outcome in ("saved", "duplicate"):
            confirmed.setdefault(key, attempt)
    for view in record.views:
        # A writer's payments are sequential, so only the last shown and the first missing matter.
        newest = max(sent.get((writer, view.made[writer]), 0) for writer in range(WRITERS))
        missing = [confirmed[key] for w in range(WRITERS) if (key := (w, view.made[w] + 1)) in confirmed]
        oldest = min(missing, key=lambda attempt: attempt.answered, default=None)
        restored = view.source.startswith("restore")
        if oldest and oldest.answered < newest:
            yield "order ignores real time", (oldest, view)
        if oldest and oldest.answered < (view.holds_acknowledged_by or 0):
            yield "restore stops early" if restored else "stale read", (oldest, view)
        if newest > (view.lacks_sent_after or view.answered):
            yield "restore goes too far" if restored else "uncommitted write shown", view


def retention(record: Record) -> Findings:
    for hold in record.holds:
        if hold.kept > hold.needed:
            yield "log deleted", hold
