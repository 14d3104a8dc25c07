"""The ledger in memory: what each query of `ledger.py` must give after a sequence of commits."""

from collections import defaultdict
from typing import Any

from . import ledger
from .record import Event

Rows = list[list[Any]] | None
ROLES = ("client", "payer", "payee")


class Model:
    def __init__(self) -> None:
        self.versions = [0] * ledger.ACCOUNTS
        self.balances = [0] * ledger.ACCOUNTS
        self.latest = [0] * ledger.ACCOUNTS
        self.entries: dict[int, Event] = {}
        self.by_client: dict[int, list[int]] = defaultdict(list)
        self.documents: dict[int, dict[int, list[Any]]] = defaultdict(dict)
        self.batches: dict[int, tuple[int, int]] = {}
        self.side_tables: dict[int, tuple[int, int]] = {}
        self.sums: dict[str, int] = defaultdict(int)

    def comes_next(self, commit: Event) -> bool:
        return all(self.versions[commit[role]] + 1 == commit[f"{role}_version"] for role in ROLES)

    def apply(self, commit: Event) -> None:
        """`commit` is a write as it was sent, with the columns of its entry."""
        entry, client, amount = commit["id"], commit["client"], commit["amount"]
        for role, change in zip(ROLES, (0, -amount, amount), strict=True):
            account = commit[role]
            self.versions[account] += 1
            self.balances[account] += change
            self.latest[account] = entry
            self.sums["weighted balance"] += change * account
        self.entries[entry] = commit
        self.by_client[client].append(entry)
        for column in ("amount", "id", "ticket"):
            self.sums[column] += commit[column]
        if "document" in commit:
            slot = commit["document"]["slot"]
            self.documents[client][slot] = [slot, entry, ledger.document_digest(commit)]
        if "batch" in commit:
            self.batches[client] = (entry, commit["batch"])
        if "ballast" in commit:
            first, last = commit["ballast"]
            self.sums["ballast"] += amount * (last - first + 1)
            self.sums["weighted ballast"] += amount * (first + last) * (last - first + 1) // 2
        if "side" in commit:
            action, rows = commit["side"]["action"], commit["side"]["rows"]
            before = self.side_tables.pop(client, (0, 0))
            count, total = before if action == "append" else (0, 0)
            if action != "drop":
                self.side_tables[client] = (count + rows, total + rows * entry)

    def answer(self, query: str, arguments: list[int]) -> Rows:
        rows: Rows = getattr(self, f"_{query}")(*arguments)
        return rows

    def _rows(self, accounts: range) -> Rows:
        return [[each, self.versions[each], self.balances[each], self.latest[each]] for each in accounts]

    def _head(self) -> Rows:
        return self._rows(range(ledger.HEAD))

    def _accounts(self, first: int) -> Rows:
        return self._rows(range(first, ledger.ACCOUNTS)[:8])

    def _by_latest(self, entry: int) -> Rows:
        touched = [self.entries[entry][role] for role in ROLES] if entry in self.entries else []
        return [[account] for account in sorted(touched) if self.latest[account] == entry]

    def _recent(self, client: int, after: int) -> Rows:
        entries = self.by_client[client]
        return [[index + 1, entries[index]] for index in range(max(after, 0), len(entries))]

    def _documents(self, client: int) -> Rows:
        return sorted(self.documents[client].values())

    def _batch(self, client: int) -> Rows:
        entry, rows = self.batches.get(client, (0, 0))
        return [[rows, rows * (rows + 1) // 2, entry, entry]] if rows else [[0, None, None, None]]

    def _side(self, client: int) -> Rows:
        return [list(self.side_tables[client])] if client in self.side_tables else None

    def _account_totals(self) -> Rows:
        return [[ledger.ACCOUNTS, 0, 3 * len(self.entries), self.sums["weighted balance"]]]

    def _entry_totals(self) -> Rows:
        return [[len(self.entries), *(self.sums[column] or None for column in ("amount", "id", "ticket"))]]

    def _ballast_totals(self) -> Rows:
        return [[ledger.BALLAST_ROWS, self.sums["ballast"], self.sums["weighted ballast"]]]

    def _background_totals(self) -> Rows:
        return [[ledger.BACKGROUND_ROWS, 0, 0]]
