"""Payers who have no idempotency keys and never time out, behind a gateway, and the judge of their record."""

import itertools
import logging
from collections import defaultdict
from collections.abc import Iterator

import psycopg

from tests.support.paying import STYLES, Connection

from .check_commits import Violation
from .record import Event, Events, Recorder

logging.getLogger("psycopg").setLevel(logging.ERROR)  # It warns of each pipeline that fails.

PAYERS = 2 * len(STYLES)
GIVING_UP = {"rollback", "--accept-data-loss"}


class KeylessPayer:
    def __init__(self, payer: int, recorder: Recorder) -> None:
        self.payer, self.recorder, self.style = payer, recorder, STYLES[payer % len(STYLES)]
        self._numbers = itertools.count()

    def pay(self, connection: Connection, logged_in: float) -> None:
        """Closes the connection unless the outcome is certain."""
        number = next(self._numbers)
        payment: Event = {"payer": self.payer, "number": number, "logged_in": logged_in}
        try:
            payment |= {"serial": self.style(connection, (self.payer, number)), "outcome": "acknowledged"}
        except psycopg.Error as error:
            is_refused = error.sqlstate in ("40001", "53100") and not connection.broken
            payment |= {"outcome": "refused" if is_refused else "unknown"}
            payment |= {"sqlstate": error.sqlstate, "error": str(error)[:300]}
            try:
                connection.rollback() if is_refused else connection.close()
            except psycopg.Error:
                connection.close()
        self.recorder.add("payment", **payment)


def may_be_in_doubt(events: Events, payment: Event) -> bool:
    """Only if an operator has given up the shard's past since the login."""
    return any(
        GIVING_UP & set(command["words"]) and command["began"] <= payment["ended"]
        for command in events["command"]
        if command["ended"] >= payment["logged_in"]
    )


def check_keyless(events: Events) -> Iterator[Violation]:
    if not events["paid"]:
        return
    stored = defaultdict(list)
    for payer, number, serial in events["paid"][-1]["rows"]:
        stored[payer, number].append(serial)
    for payment in events["payment"]:
        serials = stored.pop((payment["payer"], payment["number"]), [])
        if len(serials) > 1:
            yield "paid twice", f"{serials} from {payment}"
        elif payment["outcome"] == "acknowledged" and serials != [payment["serial"]]:
            yield "altered write" if serials else "lost write", f"{serials} from {payment}"
        elif payment["outcome"] == "refused" and serials:
            yield "refused write appears", f"{serials} from {payment}"
        elif payment["outcome"] == "unknown" and not may_be_in_doubt(events, payment):
            yield "commit in doubt", f"{payment}"
    if stored:
        yield "refused write appears", f"nobody sent {dict(stored)}"
