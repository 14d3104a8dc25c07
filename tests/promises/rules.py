"""Judges a record. Each rule yields what breaks it."""

import bisect
import itertools
import operator
from collections import Counter

from .model import DENIED, WRITERS, Model, labels

# A lost connection has no code. The others are those that docs/clients.md tells a client to expect.
EXPECTED_ERRORS = (None, "08006", "08007", "25006", "40001", "40003", "40P01", "53100", "57P01", "57P03")
RULES = {}


def rule(judge):
    RULES[judge.__name__.replace("_", " ")] = judge
    return judge


def lengths(snapshot):
    return [length for length, _ in snapshot["heads"]]


def covers(later, earlier):
    return all(map(operator.ge, later, earlier))


def brief(event):
    return {name: value for name, value in event.items() if name not in ("entries", "answers")}


class Frontier:
    """The longest chains that were known at any time, from pairs of a time and lengths."""

    def __init__(self, facts):
        facts = sorted(facts)
        self.times = [time for time, _ in facts]
        known = (known for _, known in facts)
        self.known = list(
            itertools.accumulate(known, lambda a, b: list(map(max, a, b)), initial=[0] * WRITERS)
        )

    def before(self, time):
        return self.known[bisect.bisect_left(self.times, time)]


class Record:
    """The events, and the history that the primary held in the end."""

    def __init__(self, events):
        self.events = events
        (final,) = self.of("final")
        self.cells_each, self.entries = final["cells_each"], final["entries"]
        self.chains = [[token for w, _, token, _ in self.entries if w == writer] for writer in range(WRITERS)]
        self.places = {token: place for chain in self.chains for place, token in enumerate(chain, 1)}
        self.writes = {write["token"]: write for write in self.of("write")}
        self.snapshots = sorted(self.of("snapshot"), key=lambda seen: sum(lengths(seen)))
        self.acknowledged = Frontier(
            (write["ended"], [self.places[token] * (token % WRITERS == w) for w in range(WRITERS)])
            for token, write in self.writes.items()
            if write["outcome"] == "saved" and token in self.places
        )

    def of(self, kind):
        return [event for event in self.events if event["kind"] == kind]

    def newest_writes(self, seen):
        return [self.writes[token] for _, token in seen["heads"] if token in self.writes]


@rule
def lost_write(record):
    return (w for token, w in record.writes.items() if w["outcome"] == "saved" and token not in record.places)


@rule
def refused_write_appears(record):
    for token in record.places:
        write = record.writes.get(token, {"token": token, "outcome": "never sent"})
        if write["outcome"] not in ("saved", "unknown"):
            yield write


@rule
def sequence_value_reused(record):
    numbers = [number for *_, number in record.entries]
    numbers += [write["number"] for write in record.writes.values() if "number" in write]
    return (number for number, count in Counter(numbers).items() if count > 1)


@rule
def discarded_write_shown(record):
    for seen in record.snapshots:
        if any(record.places.get(token, 0) != length for length, token in seen["heads"]):
            yield brief(seen)


@rule
def commits_out_of_order(record):
    for earlier, later in itertools.pairwise(record.snapshots):
        if not covers(lengths(later), lengths(earlier)):
            yield brief(earlier), brief(later)


@rule
def order_against_real_time(record):
    for seen in record.snapshots:
        for write in record.newest_writes(seen):
            if write["sent"] > seen["ended"] or not covers(
                lengths(seen), record.acknowledged.before(write["sent"])
            ):
                yield brief(seen), write


@rule
def node_went_back(record):
    for node in {seen["node"] for seen in record.snapshots}:
        own = [seen for seen in record.snapshots if seen["node"] == node]
        shown = Frontier((seen["ended"], lengths(seen)) for seen in own)
        for seen in own:
            if not covers(lengths(seen), shown.before(seen["sent"])):
                yield brief(seen), shown.before(seen["sent"])


@rule
def stale_state(record):
    """A primary, a backup and a restore point hold all that any client had seen before."""
    shown = Frontier((seen["ended"], lengths(seen)) for seen in record.snapshots)
    for seen in record.snapshots:
        for known in (record.acknowledged.before(seen["sent"]), shown.before(seen["sent"])):
            if seen["fresh"] and not covers(lengths(seen), known):
                yield brief(seen), known


@rule
def mixed_state(record):
    model, applied = Model(record.cells_each), [0] * WRITERS
    for seen in record.snapshots:
        if not covers(lengths(seen), applied):
            continue  # Out of order, and reported as that.
        for chain, done, length in zip(record.chains, applied, lengths(seen), strict=True):
            for token in chain[done:length]:
                model.apply(token)
        applied = lengths(seen)
        for question, answer in seen["answers"]:
            if answer != (expected := model.answer(*question)):
                yield brief(seen), question, f"got {answer}, not {expected}"
        if "entries" in seen:
            entries = [entry for entry in record.entries if entry[1] <= applied[entry[0]]]
            if seen["entries"] != entries or len(entries) != sum(applied):
                yield brief(seen), "its entries are not those of its heads"


@rule
def wrong_table_or_right(record):
    answers = [labels(chain, record.cells_each) for chain in record.chains]
    for probe in record.of("probe"):
        first, last = probe["between"]
        allowed = answers[probe["writer"]][first : last + 1]
        if probe["answer"] not in allowed or probe["forbidden"] != DENIED:
            yield probe, set(allowed)


@rule
def restores_disagree(record):
    reached = {}
    for seen in record.snapshots:
        if "target" in seen and reached.setdefault(seen["target"], seen["heads"]) != seen["heads"]:
            yield brief(seen), reached[seen["target"]]


@rule
def needed_log_deleted(record):
    return (log for log in record.of("log") if log["start"] > max(log["start_before"], log["needed_from"]))


@rule
def needless_resync(record):
    return (rejoin for rejoin in record.of("rejoin") if rejoin["method"] == "resync" and rejoin["had_data"])


@rule
def unexpected_error(record):
    return (error for error in record.of("error") if error["code"] not in EXPECTED_ERRORS)


@rule
def command_failed(record):
    """`compare`, `backup verify`, a restore, or the wait for all nodes to serve."""
    return (command for command in record.of("command") if command["code"] != 0)


def violations(events):
    record = Record(events)
    found = {name: list(judge(record)) for name, judge in RULES.items()}
    return {name: cases for name, cases in found.items() if cases}
