"""What clients and operators sent and got back. Times are the recording machine's."""

import json
from collections import Counter
from dataclasses import asdict, dataclass, field
from pathlib import Path


@dataclass
class Attempt:
    """One try at a payment. `outcome` is saved, duplicate, refused or unknown."""

    writer: int
    number: int
    id: int
    outcome: str = "refused"
    ticket: int | None = None
    error: str | None = None
    commit_sent: float | None = None
    answered: float = 0


@dataclass
class View:
    """One snapshot, of a node or of a restored copy."""

    source: str
    made: list[int]
    attempts: list[int]
    facts: dict[str, str]
    asked: float
    answered: float
    holds_acknowledged_by: float | None = None  # It must show all that was acknowledged by then,
    lacks_sent_after: float | None = None  # and no commit that was sent after this.
    held_for: float = 0


@dataclass
class Hold:
    """While `holder` was away it needed the log from `needed` or earlier; `node` then kept it from `kept`."""

    holder: str
    node: str
    needed: int
    kept: int


@dataclass
class Tally:
    """A background load's transactions, which are counted and not told apart."""

    acknowledged: int = 0
    in_doubt: int = 0
    stored: int | None = None
    rates: list[int] = field(default_factory=list)  # For each whole second in which it was connected.


@dataclass
class Record:
    seed: int
    attempts: list[Attempt] = field(default_factory=list)
    views: list[View] = field(default_factory=list)
    holds: list[Hold] = field(default_factory=list)
    tallies: dict[str, Tally] = field(default_factory=dict)
    damaged: list[str] = field(default_factory=list)  # The node whose disk is wrong just now, if any.
    stored: list[list[int]] = field(default_factory=list)  # At the end: writer, number, attempt, ticket.
    complaints: list[list[str]] = field(default_factory=list)  # Rule and detail, where a command showed it.
    counts: Counter[str] = field(default_factory=Counter)

    def complain(self, rule: str, detail: object) -> None:
        print(f"VIOLATION {rule}: {detail}", flush=True)
        self.complaints.append([rule, str(detail)])

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(vars(self), default=asdict))
