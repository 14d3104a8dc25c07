"""The clients. Each runs until `stop` is set, and adds what it sees to the record."""

import itertools
import random
import time
from threading import Event

import psycopg

from bench.tools import ROOT
from tests.support import harness

from . import ledger
from .record import Attempt, Record, View

# A machine that loses power closes no connection.
IMPATIENT = "connect_timeout=2 keepalives_idle=2 keepalives_interval=1 keepalives_count=2"
# The manual's errors for a commit that never appears, and those that a healthy client may meet at all.
REFUSALS = ("40001", "40P01", "23", "53100", "57014")
PASSING = ("08", "40003", "57P01", "57P03", "25006", "40001", "40P01", "53")
RECEIPTS = ROOT / "bench/workloads/receipts"


def connect(conninfo: str) -> psycopg.Connection:
    return harness.connect(f"{conninfo} {IMPATIENT}", autocommit=True)


def note_error(record: Record, who: str, error: psycopg.Error, node: str | None = None) -> None:
    if error.sqlstate == "XX001" and record.damaged and node in (None, *record.damaged):
        record.counts["statements that met damage"] += 1
    elif error.sqlstate:
        record.counts[f"error {error.sqlstate}"] += 1
        if error.sqlstate.startswith("40"):
            print(f"{time.strftime('%T')} {who}: {error}", flush=True)
        if not error.sqlstate.startswith(PASSING):
            record.complain("unexpected error", f"{who}: {error.sqlstate} {error}")


def try_payment(db: psycopg.Connection, record: Record, attempt: Attempt, abandon: bool) -> None:
    try:
        db.execute("BEGIN")
        attempt.ticket = ledger.claim(db, attempt.writer, attempt.number, attempt.id)
        if attempt.ticket is None:
            attempt.outcome = "duplicate"
        else:
            ledger.pay(db, record.seed, attempt.writer, attempt.number, attempt.id)
        if attempt.ticket is None or abandon:
            db.execute("ROLLBACK")
            return
        attempt.outcome, attempt.commit_sent = "unknown", time.time()
        db.execute("COMMIT")
        attempt.outcome = "saved"
    except psycopg.Error as error:
        attempt.error = error.sqlstate or "connection"
        if attempt.outcome == "unknown" and attempt.error.startswith(REFUSALS):
            attempt.outcome = "refused"
        raise
    finally:
        attempt.answered = time.time()
        record.attempts.append(attempt)


def write(record: Record, stop: Event, conninfos: dict[str, str], writer: int) -> None:
    """Retries each payment under its key until it is known to be saved, as the manual advises."""
    draw, ids, number = random.Random(f"{record.seed}/{writer}"), itertools.count(1), 1
    while not stop.wait(0.02):
        try:
            with connect(conninfos["primary"]) as db:
                while not stop.is_set():
                    attempt = Attempt(writer, number, next(ids))
                    try_payment(db, record, attempt, abandon=draw.random() < 0.02)
                    # Now and then a saved payment is sent again, and must be found a duplicate.
                    if attempt.outcome != "refused" and draw.random() > 0.02:
                        number += 1
        except psycopg.Error as error:
            note_error(record, f"writer {writer}", error)


def read_background(db: psycopg.Connection, age: float) -> dict[str, str]:
    digest = "SELECT sum(moves * id), sum(balance * id), sum(id) FILTER (WHERE memo < '8') FROM bulk"
    before = db.execute(digest).fetchall()
    time.sleep(age)
    claims = [("the snapshot is still the same", db.execute(digest).fetchall() == before)]
    if db.execute("SELECT to_regclass('receipts') IS NOT NULL").fetchone() == (True,):
        checks = (RECEIPTS / "check.sql").read_text().splitlines()
        claims += [db.execute(line).fetchall()[0] for line in checks if line.startswith("SELECT")]
    return {f"holds {name}": str(holds) for name, holds in claims}


def look(
    db: psycopg.Connection, source: str, writers: list[int], with_bulk: bool, age: float | None = None
) -> View:
    """With `age`, it also reads the background load's tables, and does so that long after the snapshot."""
    asked = time.time()
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    made, attempts = ledger.read_progress(db)
    answered = time.time()
    facts = {} if age is None else read_background(db, age)
    facts |= ledger.read_facts(db, writers, with_bulk)
    db.execute("COMMIT")
    return View(source, made, attempts, facts, asked, answered, held_for=time.time() - asked)


def look_at_all(db: psycopg.Connection, source: str) -> View:
    return look(db, source, list(range(ledger.WRITERS)), with_bulk=True, age=0)


def read(record: Record, stop: Event, conninfos: dict[str, str], node: str, deep: bool) -> None:
    """Reads one node whenever it lets a client in: only the counts, often, or else whole tables too."""
    draw = random.Random(f"{record.seed}/{node}")
    while not stop.wait(0.01) and (conninfo := conninfos.get(node)):
        try:
            with connect(f"{conninfo} {ledger.AUDITOR}") as db:
                leads = False
                while not stop.is_set():
                    asked = time.time()
                    if deep:
                        view = look(db, node, [draw.randrange(ledger.WRITERS)], draw.random() < 0.05)
                    else:
                        # Each statement of a READ COMMITTED transaction must be as fresh as a lone one.
                        db.execute("BEGIN" if draw.random() < 0.1 else "COMMIT")
                        asked = time.time()
                        view = View(node, *ledger.read_progress(db), {}, asked, time.time())
                    view.holds_acknowledged_by = asked if leads else None
                    record.views.append(view)
                    leads = leads or db.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)
                    stop.wait(0.05 if deep else 0.01)
        except psycopg.Error as error:
            note_error(record, f"reader of {node}", error, node)


def read_late(record: Record, stop: Event, conninfos: dict[str, str], oldest: float) -> None:
    """Reads everything on one node after another, through a snapshot up to `oldest` seconds old."""
    draw = random.Random(f"{record.seed}/late")
    while not stop.wait(0.5):
        node, conninfo = draw.choice(
            sorted(item for item in conninfos.copy().items() if item[0] != "primary")
        )
        try:
            with connect(f"{conninfo} {ledger.AUDITOR}") as db:
                record.views.append(
                    look(db, node, list(range(ledger.WRITERS)), True, draw.uniform(0, oldest))
                )
                record.counts["scans through an old snapshot"] += 1
        except psycopg.Error as error:
            note_error(record, f"late reader of {node}", error, node)


def reindex(record: Record, stop: Event, conninfos: dict[str, str]) -> None:
    """Builds and drops an index of the busiest table."""
    while not stop.wait(5):
        try:
            with connect(conninfos["primary"]) as db:
                db.execute("DROP INDEX IF EXISTS by_attempt")
                db.execute("CREATE INDEX IF NOT EXISTS by_attempt ON payments (attempt)")
                record.counts["index builds"] += 1
        except psycopg.Error as error:
            note_error(record, "index builder", error)
