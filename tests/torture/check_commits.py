"""Checks writes, reads and restores, by building one commit order that explains them all.

The final entries say what committed. Snapshots are taken smallest first, and the model is run up to
each, in an order that respects every account's versions and real time. Each answer must then equal
the model's. A snapshot that is no prefix of that order cannot be reached.
"""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Iterator

from . import ledger
from .model import ROLES, Model
from .record import Event, Events

Violation = tuple[str, str]  # The rule, and the evidence.
Chains = list[list[Event]]  # Each client's commits, in order.
CLIENTS = range(ledger.CLIENTS)


def check_commits(events: Events) -> Iterator[Violation]:
    if not events["entries"]:
        yield "unfinished", "the final entries could not be read, so no write or read was checked"
        return
    writes = {write["id"]: write for write in events["write"]}
    rows = [dict(zip(ledger.ENTRY_COLUMNS, row, strict=True)) for row in events["entries"][-1]["rows"]]
    found = list(check_outcomes(writes, rows, events["duplicate"]))
    commits = [writes[row["id"]] | row for row in rows if row["id"] in writes]
    found += check_version_chains(commits)
    yield from found
    if found:
        return  # Without a sound history, every later snapshot would be reported too.
    yield from check_returned_values(writes, commits)
    chains: Chains = [[] for _ in CLIENTS]
    for commit in sorted(commits, key=lambda commit: commit["client_version"]):
        chains[commit["client"]].append(commit)
    reads = [read for read in events["read"] if read["answers"]]
    yield from check_prefixes(chains, reads)
    yield from check_freshness(chains, reads)
    yield from check_progress(reads)


def check_outcomes(
    writes: dict[int, Event], rows: list[Event], duplicates: list[Event]
) -> Iterator[Violation]:
    present = {row["id"] for row in rows}
    for write in writes.values():
        if write["outcome"] == "acknowledged" and write["id"] not in present:
            yield "lost write", f"{write}"
    for duplicate in duplicates:
        if duplicate["id"] not in present:
            yield "lost write", f"a duplicate key or a count was given for an entry that is gone: {duplicate}"
    for row in rows:
        write = writes.get(row["id"])
        if write is None or write["outcome"] == "refused":
            yield "refused write appears", f"{row} from {write}"
        elif any(write[column] != value for column, value in row.items() if column in write):
            yield "altered write", f"{row} from {write}"


def check_version_chains(commits: list[Event]) -> Iterator[Violation]:
    uses = Counter((commit[role], commit[f"{role}_version"]) for commit in commits for role in ROLES)
    for (account, version), count in uses.items():
        if count > 1:
            yield "broken chain", f"{count} commits made version {version} of account {account}"
        if version != 1 and (account, version - 1) not in uses:
            yield "broken chain", f"no commit made version {version - 1} of account {account}"


def check_returned_values(writes: dict[int, Event], commits: list[Event]) -> Iterator[Violation]:
    """RETURNING shows a row's earlier writer and a sequence's value, even to a write that then fails."""
    maker = {(commit[role], commit[f"{role}_version"]): commit["id"] for commit in commits for role in ROLES}
    committed = {commit["id"] for commit in commits}
    for write in writes.values():
        for account, version, earlier in write["seen"]:
            if maker.get((account, version - 1), 0) != earlier:
                yield "discarded write shown", f"entry {earlier} on account {account} to {write}"
            if write["id"] in committed and maker.get((account, version)) != write["id"]:
                yield "altered write", f"account {account} has other versions than were returned to {write}"
    tickets = {write["id"]: write["ticket"] for write in (*writes.values(), *commits) if "ticket" in write}
    for ticket, count in Counter(tickets.values()).items():
        if count > 1:
            yield "sequence value reused", f"{ticket} was given {count} times"


def versions_in(read: Event) -> list[int]:
    versions = {row[0]: row[1] for row in read["answers"][0][2]}
    return [versions.get(client, 0) for client in CLIENTS]


def name_of(read: Event) -> str:
    return f"the read on {read['node']} at {read.get('began')} with versions {versions_in(read)}"


def acknowledged_at(commit: Event) -> float:
    return float(commit["ended"]) if commit["outcome"] == "acknowledged" else math.inf


def earliest_acknowledgements(chain: list[Event]) -> list[float]:
    """Item n: when the first of the commits that a prefix of n lacks was acknowledged."""
    return list(itertools.accumulate(map(acknowledged_at, reversed(chain)), min, initial=math.inf))[::-1]


class Order:
    """A commit order under construction."""

    def __init__(self, chains: Chains) -> None:
        self.model, self.chains = Model(), chains
        self._acknowledged = [earliest_acknowledgements(chain) for chain in chains]

    def versions(self) -> list[int]:
        return self.model.versions[: ledger.CLIENTS]

    def advance_to(self, goal: list[int]) -> Event | None:
        """Gives a commit within the goal that must wait for one outside it, if there is one."""
        while waiting := [self.chains[c][done] for c, done in enumerate(self.versions()) if done < goal[c]]:
            horizon = min(self._acknowledged[client][done] for client, done in enumerate(self.versions()))
            ready = [each for each in waiting if each["began"] <= horizon and self.model.comes_next(each)]
            if not ready:
                return waiting[0]
            for commit in ready:
                self.model.apply(commit)
        return None


def check_prefixes(chains: Chains, reads: list[Event]) -> Iterator[Violation]:
    order, everything = Order(chains), [len(chain) for chain in chains]
    for read in sorted(reads, key=lambda read: sum(versions_in(read))):
        goal = versions_in(read)
        head = read["answers"][0][2][: ledger.CLIENTS]
        shown = [(client, version, latest) for client, version, _, latest in head if version]
        if any(v > everything[c] or chains[c][v - 1]["id"] != latest for c, v, latest in shown):
            yield "discarded write shown", f"{name_of(read)}: {head}"
        elif any(wanted < done for wanted, done in zip(goal, order.versions(), strict=True)):
            yield "commits out of order", f"{name_of(read)}, while another read saw {order.versions()}"
        elif blocked := order.advance_to(goal):
            yield "commits out of order", f"{name_of(read)} lacks a commit that precedes {blocked}"
        else:
            for query, arguments, rows in read["answers"]:
                if rows != (expected := order.model.answer(query, arguments)):
                    wrong = [row for row in rows or [] if row not in (expected or [])] or rows
                    right = [row for row in expected or [] if row not in (rows or [])] or expected
                    yield "mixed state", f"{name_of(read)}: {query}{arguments} gave {wrong}, not {right}"
    if blocked := order.advance_to(everything):
        yield "commits out of order", f"no order of versions and real time has a place for {blocked}"


def check_freshness(chains: Chains, reads: list[Event]) -> Iterator[Violation]:
    """A primary holds all that was acknowledged before the read; a restore, before its target.

    Neither holds what was begun afterwards. With no write under way at the target, that is exact.
    """
    acknowledged = [earliest_acknowledgements(chain) for chain in chains]
    begun = [list(itertools.accumulate((c["began"] for c in chain), max, initial=0.0)) for chain in chains]
    for read in reads:
        current_at = read["began"] if read["primary"] or read.get("audit") else -math.inf
        earliest, latest = read.get("target_between", (current_at, read["ended"]))
        rule = "wrong restore" if "target_between" in read else "stale read"
        for client, version in enumerate(versions_in(read)):
            if version < bisect.bisect_left(acknowledged[client], earliest):
                yield rule, f"{name_of(read)} lacks {chains[client][version]}, due by {earliest}"
                break
            if version < len(begun[client]) and begun[client][version] > latest:
                yield rule, f"{name_of(read)} holds {chains[client][version - 1]}, begun after {latest}"
                break


def check_progress(reads: list[Event]) -> Iterator[Violation]:
    """No node goes back, restarts and rewinds included; nor does a restore to a later position."""
    previous: dict[str, Event] = {}
    for read in sorted(reads, key=lambda read: (read.get("target_position", 0), read["began"])):
        restored = "target_position" in read
        source = "restores" if restored else read["node"]
        before = previous.get(source, read)
        previous[source] = read
        growth = sum(versions_in(read)) - sum(versions_in(before))
        if restored and (growth < 0 or growth and before["target_position"] == read["target_position"]):
            yield "wrong restore", f"{name_of(read)} does not follow from {name_of(before)}"
        elif growth < 0 and before["ended"] < read["began"]:
            yield "node went back", f"{name_of(read)} came after {name_of(before)}"
