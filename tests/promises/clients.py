"""Clients that write down what they sent and what came back. They judge nothing."""

import contextlib
import itertools
import json
import os
import random
import signal
import socket
import time

import psycopg

from .model import DENIED, POTS, UNSHADOWED, WRITERS, step_of

now = time.monotonic  # One clock for all processes of a machine.
GUEST = {"user": "promise_guest", "password": os.urandom(12).hex()}
PAD = "repeat(md5({}::text), 12)"
QUESTIONS = {
    "cells": "SELECT count(*), sum(total * (id - id / 1009 * 1009 + 1)),"
    f" sum((pad = {PAD.format('id')})::int) FROM cells WHERE id >= %s AND id < %s",
    "cell": "SELECT total FROM cells WHERE id = %s",
    "index": "SELECT count(*), sum(total) FROM cells WHERE indexed AND total > 0",
    "pot": "SELECT total FROM pots WHERE id = %s",
    "receipt": "SELECT md5(body) FROM receipts WHERE w = %s",
    "scratch": f"SELECT count(*), sum(k), sum(v), sum((pad = {PAD.format('k')})::int) FROM scratch",
}


def create(connection, cells_each):
    run = connection.execute
    run("CREATE SCHEMA promise; SET search_path = promise")
    run(f"CREATE USER {GUEST['user']} PASSWORD '{GUEST['password']}'")
    run("""CREATE TABLE heads (w int PRIMARY KEY, n bigint, token bigint);
        CREATE TABLE entries (w int, n bigint, token bigint UNIQUE, number bigserial, PRIMARY KEY (w, n));
        CREATE TABLE cells (id bigint PRIMARY KEY, total bigint, indexed boolean, pad text);
        CREATE INDEX ON cells (total) WHERE indexed;
        CREATE TABLE pots (id int PRIMARY KEY, total bigint);
        CREATE TABLE receipts (w int PRIMARY KEY, body text);
        CREATE TABLE label (k int PRIMARY KEY, v bigint)""")
    run(f"INSERT INTO label VALUES (1, {UNSHADOWED})")
    run(f"INSERT INTO pots SELECT g, 0 FROM generate_series(0, {POTS - 1}) g")
    run(f"GRANT USAGE ON SCHEMA promise TO {GUEST['user']}; GRANT SELECT ON heads, label TO {GUEST['user']}")
    for writer in range(WRITERS):
        first = writer * cells_each
        run(f"""CREATE SCHEMA promise{writer}; GRANT USAGE ON SCHEMA promise{writer} TO {GUEST["user"]};
            CREATE TABLE promise{writer}.scratch (k int PRIMARY KEY, v bigint, pad text);
            INSERT INTO heads VALUES ({writer}, 0, 0); INSERT INTO receipts VALUES ({writer}, md5('0'));
            INSERT INTO cells SELECT g, 0, g % 8 = 0, {PAD.format("g")}
                FROM generate_series({first}, {first + cells_each - 1}) g""")


def enter(writer):
    """All writers' schemas have the same names in them, so one text means a different table in each."""
    return f"SET search_path = promise{writer}, promise"


def chore_statements(step, token, shadowed):
    own = f"promise{step.writer}"
    columns = random.Random(token).sample(["k int PRIMARY KEY", "v bigint", "pad text"], 3)
    fill = (
        f"INSERT INTO scratch (k, v, pad) SELECT g, {token}, {PAD.format('g')}"
        f" FROM generate_series(1, {step.scratch_rows}) g"
    )
    grant, unshadow = f"GRANT SELECT ON label TO {GUEST['user']}", f"DROP TABLE IF EXISTS {own}.label"
    shadow = [
        unshadow,
        "CREATE TABLE label (v bigint, k int PRIMARY KEY)",
        f"INSERT INTO label VALUES ({token}, 1)",
    ]
    return {
        "rebuild": ["DROP TABLE scratch", f"CREATE TABLE scratch ({', '.join(columns)})", fill],
        "truncate": ["TRUNCATE scratch", fill],
        "delete": ["DELETE FROM scratch", fill],
        "grant": [grant] * shadowed,
        "revoke": [f"REVOKE SELECT ON label FROM {GUEST['user']}"] * shadowed,
        "shadow": shadow + [grant] * (token // WRITERS % 2 == 0),
        "unshadow": [unshadow],
    }[step.chore]


def ask(connection, draw, text, *parameters):
    """As a simple query with literals, or unnamed, or prepared: the server shares plans among all three."""
    if draw.random() < 0.4:
        return connection.execute(text % parameters, prepare=False)
    return connection.execute(text, parameters, prepare=draw.random() < 0.7)


def snapshot(connection, draw, cells_each, whole=False):
    """Reads the heads, and other things in the same snapshot."""
    cells, writer = WRITERS * cells_each, draw.randrange(WRITERS)
    first = draw.randrange(cells - 300)
    questions = [("cells", first, first + 300), ("pot", draw.randrange(POTS)), ("receipt", writer)]
    questions += [("cell", writer * cells_each + int(cells_each * draw.random() ** 4)), ("scratch", writer)]
    questions = draw.sample(questions, draw.randrange(4))
    if whole:
        questions = [("cells", 0, cells), ("index",), *(("pot", pot) for pot in range(POTS))]
        questions += itertools.product(["receipt", "scratch"], range(WRITERS))
    # Asked first: a session of a standby may become one of a primary, but never the reverse.
    fresh = not connection.execute("SELECT pg_is_in_recovery()").fetchone()[0]
    seen = {"kind": "snapshot", "fresh": fresh, "sent": now(), "answers": []}
    connection.execute(f"{enter(writer)}; SET enable_seqscan = off")
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    seen["heads"] = ask(connection, draw, "SELECT n, token FROM heads ORDER BY w").fetchall()
    seen["ended"] = now()
    yield seen  # It counts even if the rest fails.
    for question, *about in questions:
        if question == "scratch":
            connection.execute(enter(about[0]))
        row = ask(connection, draw, QUESTIONS[question], *([] if question == "scratch" else about)).fetchone()
        values = [value if isinstance(value, str) else int(value or 0) for value in row or []]
        seen["answers"].append([[question, *about], values])
    if whole:
        seen["entries"] = connection.execute(
            "SELECT w, n, token, number FROM entries ORDER BY 1, 2"
        ).fetchall()
    connection.execute("ROLLBACK")


def whole_snapshot(connection, cells_each):
    (seen,) = snapshot(connection, random.Random(0), cells_each, whole=True)
    return seen


class Client:
    """Runs in a process of its own, and repeats `act` on one connection after another."""

    patience_s, login = 60.0, {}

    def __init__(self, nodes, cells_each, seed, path, stopping, writing):
        self.nodes, self.cells_each, self.path = nodes, cells_each, path
        self.draw, self.stopping, self.writing = random.Random(f"{seed} {path.name}"), stopping, writing

    def note(self, event):
        self.file.write(json.dumps(event | {"node": self.node}) + "\n")

    def hang_up(self, *_):
        with (
            contextlib.suppress(OSError, psycopg.Error),
            socket.socket(fileno=os.dup(self.db.fileno())) as line,
        ):
            line.shutdown(socket.SHUT_RDWR)

    def run(self):
        signal.signal(signal.SIGALRM, self.hang_up)
        with open(self.path, "w") as self.file:
            while not self.stopping.value:
                self.node = self.draw.choice(list(self.nodes))
                try:
                    self.db = psycopg.connect(
                        self.nodes[self.node], autocommit=True, connect_timeout=2, **self.login
                    )
                except psycopg.OperationalError:
                    time.sleep(0.02)
                    continue
                try:
                    while not self.stopping.value:
                        signal.alarm(round(self.patience_s))
                        self.act()
                except psycopg.Error as error:
                    self.note(
                        {"kind": "error", "code": error.sqlstate, "text": str(error)[:300], "at": now()}
                    )
                finally:
                    signal.alarm(0)
                    self.db.close()


class Writer(Client):
    login = {"target_session_attrs": "read-write"}

    def __init__(self, number, *rest):
        super().__init__(*rest)
        self.tokens = itertools.count((self.draw.randrange(1, 10**4) * 10**6) * WRITERS + number, WRITERS)
        if number % 2:  # These leave a frozen primary, and write on its successor behind its back.
            self.patience_s = 2

    def act(self):
        if not self.writing.value:
            return time.sleep(0.05)
        token = next(self.tokens)
        attempt = {"kind": "write", "token": token, "outcome": "refused", "sent": now()}
        try:
            self.write(step_of(token, self.cells_each), token, attempt)
        except psycopg.Error as error:
            if error.sqlstate in ("40001", "40P01", "53100", "57014"):
                attempt["outcome"] = "refused"
            raise
        finally:
            self.note(attempt | {"ended": now()})

    def write(self, step, token, attempt):
        db, draw, writer = self.db, self.draw, step.writer
        db.execute(f"{enter(writer)}; BEGIN")
        ask(db, draw, "UPDATE heads SET n = n + 1, token = %s WHERE w = %s", token, writer)
        if draw.random() < 0.05:
            db.execute(f"SAVEPOINT s; UPDATE cells SET total = -1 WHERE id = {step.cells[0]}; ROLLBACK TO s")
        add = "UPDATE cells SET total = total + %s WHERE id = %s"
        if draw.random() < 0.3:
            db.cursor().executemany(add, [(step.amount, cell) for cell in step.cells])  # A pipeline.
        else:
            db.execute(";".join(add % (step.amount, cell) for cell in step.cells), prepare=False)
        if step.sweep:
            sweep = "UPDATE cells SET total = total + %s WHERE id >= %s AND id < %s"
            ask(db, draw, sweep, step.amount, step.sweep.start, step.sweep.stop)
        receipt = "UPDATE receipts SET body = repeat(md5(%s::bigint::text), %s) WHERE w = %s"
        ask(db, draw, receipt, token, step.receipt_repeats, writer)
        if step.chore:
            shadowed = ask(db, draw, "SELECT v FROM label WHERE k = %s", 1).fetchone()[0] != UNSHADOWED
            for statement in chore_statements(step, token, shadowed):
                db.execute(statement)
        if step.pot is not None:
            ask(db, draw, "UPDATE pots SET total = total + %s WHERE id = %s", step.amount, step.pot)
        ask(db, draw, "INSERT INTO entries (w, n, token) SELECT w, n, token FROM heads WHERE w = %s", writer)
        if draw.random() < 0.05:
            attempt["number"] = db.execute("SELECT nextval('entries_number_seq')").fetchone()[0]
            db.execute("ROLLBACK")
            return
        attempt |= {"outcome": "unknown", "sent": now()}
        db.execute("COMMIT")
        attempt["outcome"] = "saved"


class Reader(Client):
    """Stays with one node, whatever its role."""

    def act(self):
        seen = None
        try:
            for seen in snapshot(self.db, self.draw, self.cells_each, whole=False):  # noqa: B007
                pass
        finally:
            if seen:
                self.note(seen)
        time.sleep(0.005)


class Guest(Client):
    """Has few rights. Asks for a name whose meaning and grants change, between two looks at the head."""

    login = GUEST

    def act(self):
        writer = self.draw.randrange(WRITERS)
        self.db.execute(enter(writer))
        if self.draw.random() < 0.02:
            self.db.close()  # On to another node.

        def head():
            return ask(self.db, self.draw, "SELECT n FROM heads WHERE w = %s", writer).fetchone()[0]

        def select(text):
            try:
                return (ask(self.db, self.draw, text, 1).fetchone() or [None])[0]
            except psycopg.errors.InsufficientPrivilege:
                return DENIED

        before, answer, after = head(), select("SELECT v FROM label WHERE k = %s"), head()
        probe = {"kind": "probe", "writer": writer, "between": [before, after], "answer": answer}
        self.note(probe | {"forbidden": select(QUESTIONS["cell"])})
        time.sleep(0.005)
