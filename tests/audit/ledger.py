"""The audited ledger. Its whole content follows from the seed and how many payments each writer has made."""

import hashlib
import random
from dataclasses import dataclass
from functools import cache

from psycopg import Connection

WRITERS = 8
ACCOUNTS = 200
AUDITOR = "user=auditor password=reads-only"
EXTRAS = {"none": 900, "savepoint": 60, "copy": 20, "document": 12, "schema": 8}
SIDES = {"plain": 870, "json": 100, "pad": 30}
PADS = 300


@dataclass(frozen=True)
class Payment:
    payer: int
    payee: int
    amount: int
    extra: str
    side: str


@cache
def payment(seed: int, writer: int, number: int) -> Payment:
    draw = random.Random(f"{seed}/{writer}/{number}")
    payer, payee = draw.sample(range(1, ACCOUNTS + 1), 2)
    amount = draw.randint(1, 10**6)
    extra, side = (draw.choices(list(odds), list(odds.values()))[0] for odds in (EXTRAS, SIDES))
    return Payment(payer, payee, amount, extra, side)


def document(writer: int, number: int) -> bytes:
    draw = random.Random(f"{writer}/{number}")
    return draw.randbytes(int(2 ** draw.uniform(10, 21)))


@cache
def document_digest(writer: int, number: int) -> str:
    return hashlib.md5(document(writer, number)).hexdigest()


def lines(number: int) -> range:
    return range(number, number + 50 + number % 400)


def pad_length(number: int) -> int:
    """Rows that swell and shrink make leaves split and merge."""
    return number % 7 + 600 * (number % 2)


def create(db: Connection, bulk_rows: int) -> None:
    db.execute(f"""
        CREATE USER auditor PASSWORD 'reads-only' IN ROLE pg_read_all_data;
        CREATE TABLE writers (id int PRIMARY KEY, made bigint NOT NULL, attempt bigint NOT NULL);
        INSERT INTO writers SELECT n, 0, 0 FROM generate_series(0, {WRITERS - 1}) AS n;
        CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint NOT NULL);
        INSERT INTO wallets SELECT n, 0 FROM generate_series(1, {ACCOUNTS}) AS n;
        CREATE TABLE payments (ticket bigserial PRIMARY KEY, key text NOT NULL UNIQUE, writer int,
                               number bigint, attempt bigint, UNIQUE (writer, number));
        CREATE TABLE ghosts (writer int);
        CREATE TABLE lines (writer int, line bigint, PRIMARY KEY (writer, line));
        CREATE TABLE documents (writer int PRIMARY KEY, body bytea);
        CREATE TABLE profiles (writer int PRIMARY KEY, body jsonb);
        INSERT INTO profiles SELECT id, '{{"count": 0}}' FROM writers;
        CREATE TABLE pads (writer int, id uuid DEFAULT uuidv7(), pad text, PRIMARY KEY (writer, id));
        INSERT INTO pads (writer) SELECT id FROM writers, generate_series(1, {PADS});
        CREATE TABLE bulk (id bigint PRIMARY KEY, balance bigint, moves bigint, memo text);
        INSERT INTO bulk SELECT n, 0, 0, repeat('.', 320) FROM generate_series(1, {bulk_rows}) AS n;
    """)
    for writer in range(WRITERS):
        db.execute(f"CREATE TABLE note_{writer} (number bigint)")


def claim(db: Connection, writer: int, number: int, attempt: int) -> int | None:
    """Gives the payment's ticket, or None if its key has been used."""
    row = db.execute(
        "INSERT INTO payments (key, writer, number, attempt) VALUES (md5(%s), %s, %s, %s) "
        "ON CONFLICT (key) DO NOTHING RETURNING ticket",
        [f"{writer}/{number}", writer, number, attempt],
    ).fetchone()
    return row[0] if row else None


def pay(db: Connection, seed: int, writer: int, number: int, attempt: int) -> None:
    made = payment(seed, writer, number)
    db.execute("UPDATE writers SET made = made + 1, attempt = %s WHERE id = %s", [attempt, writer])
    if made.extra == "savepoint":
        db.execute(
            f"SAVEPOINT s; INSERT INTO ghosts VALUES ({writer}); DELETE FROM lines WHERE writer = {writer}"
        )
        db.execute(f"UPDATE writers SET made = -1 WHERE id = {writer}; ROLLBACK TO s")
    elif made.extra == "copy":
        db.execute("DELETE FROM lines WHERE writer = %s", [writer])
        with db.cursor().copy("COPY lines FROM STDIN") as copy:
            copy.write("".join(f"{writer}\t{line}\n" for line in lines(number)))
    elif made.extra == "document":
        db.execute(
            "INSERT INTO documents VALUES (%s, %b) ON CONFLICT (writer) DO UPDATE SET body = excluded.body",
            [writer, document(writer, number)],
        )
    elif made.extra == "schema":
        note = f"note_{writer}"
        anew = (
            f"DROP TABLE {note}; CREATE TABLE {note} (number bigint); CREATE UNIQUE INDEX ON {note} (number)"
        )
        db.execute(f"{anew if number % 2 else f'TRUNCATE {note}'}; INSERT INTO {note} VALUES ({number})")
    if made.side == "json":
        db.execute(
            "UPDATE profiles SET body = body - 'last' || jsonb_build_object('count', "
            "(body ->> 'count')::bigint + 1, 'last', jsonb_build_array(%s::bigint)) WHERE writer = %s",
            [number, writer],
        )
    elif made.side == "pad":
        db.execute("UPDATE pads SET pad = repeat('x', %s) WHERE writer = %s", [pad_length(number), writer])
    for account, change in sorted([(made.payer, -made.amount), (made.payee, made.amount)]):
        db.execute("UPDATE wallets SET balance = balance + %s WHERE id = %s", [change, account])


def read_progress(db: Connection) -> tuple[list[int], list[int]]:
    """Each writer's count of payments, and the attempt that made its last."""
    rows = db.execute("SELECT made, attempt FROM writers ORDER BY id").fetchall()
    return [row[0] for row in rows], [row[1] for row in rows]


def read_facts(db: Connection, writers: list[int], with_bulk: bool) -> dict[str, str]:
    """What `Model.fact` predicts, by name."""
    queries = {
        "accounts": "SELECT sum(balance * id) FROM wallets",
        "running": "SELECT sum(balance * id) OVER (ORDER BY id) FROM wallets ORDER BY id DESC LIMIT 1",
        "ghosts": "SELECT count(*) FROM ghosts",
    }
    if with_bulk:
        queries["bulk"] = "SELECT sum(balance) FROM bulk"
        queries["payments"] = "SELECT count(*) FROM payments WHERE attempt > 0"
        queries["keys"] = "SELECT count(*) FROM payments WHERE key >= '0'"
    for writer in writers:
        queries[f"last {writer}"] = f"SELECT max(number) FROM payments WHERE writer = {writer}"
        queries[f"copy {writer}"] = f"SELECT sum(line) FROM lines WHERE writer = {writer}"
        queries[f"document {writer}"] = f"SELECT md5(body) FROM documents WHERE writer = {writer}"
        queries[f"schema {writer}"] = f"SELECT number FROM note_{writer}"
        queries[f"pad {writer}"] = f"SELECT sum(length(pad)) FROM pads WHERE writer = {writer}"
        queries[f"json {writer}"] = f"SELECT body #>> '{{last,0}}' FROM profiles WHERE writer = {writer}"
        queries[f"edits {writer}"] = f"SELECT body ->> 'count' FROM profiles WHERE writer = {writer}"
    row = db.execute("SELECT " + ", ".join(f"({query})" for query in queries.values())).fetchall()[0]
    return dict(zip(queries, map(str, row), strict=True))


class Model:
    """Predicts what a snapshot shows, from each writer's count of payments."""

    def __init__(self, seed: int) -> None:
        self.seed = seed
        self.totals: list[list[dict[str, int]]] = [[{"accounts": 0, "edits": 0}] for _ in range(WRITERS)]

    def after(self, writer: int, count: int) -> dict[str, int]:
        totals = self.totals[writer]
        while len(totals) <= count:
            made = payment(self.seed, writer, len(totals))
            moved = totals[-1]["accounts"] + made.amount * (made.payee - made.payer)
            sums = {"accounts": moved, "edits": totals[-1]["edits"] + (made.side == "json")}
            totals.append(totals[-1] | sums | dict.fromkeys([made.extra, made.side], len(totals)))
        return totals[count]

    def fact(self, name: str, made: list[int]) -> str:
        match name.split():
            case ["accounts" | "running"]:
                return str(sum(self.after(writer, count)["accounts"] for writer, count in enumerate(made)))
            case ["ghosts" | "bulk"]:
                return "0"
            case ["holds", *_]:
                return "True"
            case ["payments" | "keys"]:
                return str(sum(made))
            case ["last", writer]:
                return str(made[int(writer)] or None)
        extra, writer = name.split()
        number = self.after(int(writer), made[int(writer)]).get(extra)
        if number is None or extra in ("schema", "json", "edits"):
            return str(number)
        if extra == "pad":
            return str(PADS * pad_length(number))
        return str(sum(lines(number))) if extra == "copy" else document_digest(int(writer), number)
