"""The clients. Each runs until `stop` is set, and adds what it sees to the record."""

import itertools
import random
import re
import subprocess
import time
from pathlib import Path
from threading import Event

import psycopg

from tests.support import harness

from . import ledger
from .record import Attempt, Record, View

# A machine that loses power closes no connection.
IMPATIENT = "connect_timeout=2 keepalives_idle=2 keepalives_interval=1 keepalives_count=2"
# The manual's errors for a commit that never appears, and those that a healthy client may meet at all.
REFUSALS = ("40001", "40P01", "23", "53100", "57014")
PASSING = ("08", "40003", "57P01", "57P03", "25006", "40001", "40P01", "53")


def connect(conninfo: str) -> psycopg.Connection:
    return harness.connect(f"{conninfo} {IMPATIENT}", autocommit=True)


def note_error(record: Record, who: str, error: psycopg.Error) -> None:
    if error.sqlstate:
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


def look(db: psycopg.Connection, source: str, writers: list[int], with_bulk: bool) -> View:
    asked = time.time()
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    made, attempts = ledger.read_progress(db)
    answered = time.time()
    facts = ledger.read_facts(db, writers, with_bulk)
    db.execute("COMMIT")
    return View(source, made, attempts, facts, asked, answered)


def look_at_all(db: psycopg.Connection, source: str) -> View:
    return look(db, source, list(range(ledger.WRITERS)), with_bulk=True)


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
                        view = View(node, *ledger.read_progress(db), {}, asked, time.time())
                    view.holds_acknowledged_by = asked if leads else None
                    record.views.append(view)
                    leads = leads or db.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)
                    stop.wait(0.05 if deep else 0.01)
        except psycopg.Error as error:
            note_error(record, f"reader of {node}", error)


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


def press(record: Record, stop: Event, conninfos: dict[str, str], clients: int, rows: int) -> None:
    """Background load, flat out. pgbench ends with its connections, so it is started again and again."""
    script = str(Path(__file__).with_name("bulk.sql"))
    flags = ["-n", "-M", "prepared", "-T", "5", "-j", "2", "-c", str(clients), f"-Drows={rows}", "-f", script]
    while not stop.wait(0.05):
        done = subprocess.run(
            ["pgbench", *flags, f"{conninfos['primary']} {IMPATIENT}"], capture_output=True, text=True
        )
        if rate := re.search(r"tps = (\d+)", done.stdout):
            record.counts["best background rate"] = max(record.counts["best background rate"], int(rate[1]))
