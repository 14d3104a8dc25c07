"""The workload's tables, writes and queries. `model.py` says what each must give.

Every write is a transfer that raises the version of three accounts: payer, payee and the client's
own. It stores those versions in its entry. So the entries give each account's order of commits, and
the versions of the clients' accounts in a snapshot name exactly the commits that it must hold.
"""

import hashlib
import random
from collections.abc import Iterator
from typing import Any

from .record import Event

CLIENTS = 12  # Accounts below this belong to one client each.
BULK_CLIENTS = range(8, CLIENTS)  # For the fault driver's own writes.
HEAD = 32  # The clients' accounts and the hottest others. Every read starts with them.
ACCOUNTS = 10_000
BALLAST_ROWS = 30_000  # About twice the smallest cache.
REPADDED_ROWS = 12_000  # With their old versions, more than the smallest cache.
BACKGROUND_ROWS = 50_000
DOCUMENT_SLOTS = 4

SETUP = [
    """CREATE TABLE accounts (id integer PRIMARY KEY, version bigint NOT NULL DEFAULT 0,
       balance bigint NOT NULL DEFAULT 0, latest bigint NOT NULL DEFAULT 0,
       earlier bigint NOT NULL DEFAULT 0, padding text NOT NULL)""",
    # The head's rows are wide, so that a snapshot of it spans many pages.
    f"""INSERT INTO accounts (id, padding)
        SELECT n, repeat(md5(n::text), CASE WHEN n < {HEAD} THEN 40 ELSE 4 END)
        FROM generate_series(0, {ACCOUNTS - 1}) AS n""",
    "CREATE INDEX accounts_by_latest ON accounts (latest)",
    """CREATE TABLE entries (id bigint PRIMARY KEY, client integer NOT NULL, client_version bigint NOT NULL,
       payer integer NOT NULL, payer_version bigint NOT NULL, payee integer NOT NULL,
       payee_version bigint NOT NULL, amount bigint NOT NULL CHECK (amount > 0), ticket bigserial)""",
    "CREATE UNIQUE INDEX entries_by_client ON entries (client, client_version)",
    """CREATE TABLE documents (client integer, slot integer, entry bigint NOT NULL, body bytea NOT NULL,
       PRIMARY KEY (client, slot))""",
    "CREATE TABLE batches (client integer NOT NULL, entry bigint NOT NULL, n integer NOT NULL, note text)",
    "CREATE INDEX batches_by_client ON batches (client, n)",
    "CREATE TABLE ballast (n integer PRIMARY KEY, total bigint NOT NULL, padding text NOT NULL)",
    f"INSERT INTO ballast SELECT n, 0, repeat(md5(n::text), 32) FROM generate_series(1, {BALLAST_ROWS}) AS n",
    "CREATE TABLE background (id integer PRIMARY KEY, moves bigint, balance bigint, note text)",
    "CREATE TABLE movements (amount integer)",
    f"""INSERT INTO background
        SELECT n, 0, 0, repeat(md5(n::text), 4) FROM generate_series(1, {BACKGROUND_ROWS}) AS n""",
]

REMOVAL = "DROP TABLE IF EXISTS accounts, entries, documents, batches, ballast, background, movements, paid"

FOREIGN_KEYS = [
    "ALTER TABLE entries ADD FOREIGN KEY (payer) REFERENCES accounts",
    "ALTER TABLE documents ADD FOREIGN KEY (entry) REFERENCES entries INITIALLY DEFERRED",
    "ALTER TABLE batches ADD FOREIGN KEY (entry) REFERENCES entries INITIALLY DEFERRED",
]

# None changes an answer, and each may be cut off anywhere and begun again.
MIGRATIONS = [
    [
        "DROP INDEX CONCURRENTLY IF EXISTS accounts_by_latest",
        "CREATE INDEX CONCURRENTLY IF NOT EXISTS accounts_by_latest ON accounts (latest)",
    ],
    [
        "DROP INDEX CONCURRENTLY IF EXISTS entries_by_client",
        """CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS entries_by_client
           ON entries (client, client_version)""",
    ],
    [
        """ALTER TABLE entries DROP CONSTRAINT IF EXISTS paid,
           ADD CONSTRAINT paid FOREIGN KEY (payee) REFERENCES accounts NOT VALID""",
        "ALTER TABLE entries VALIDATE CONSTRAINT paid",
    ],
    ["ALTER TABLE entries DROP IF EXISTS spare, ADD spare text DEFAULT 'unused'"],
    ["ALTER TABLE accounts ALTER earlier TYPE bigint USING earlier + 0"],
]

BACKGROUND_SCRIPT = f"""\\set a random(1, {BACKGROUND_ROWS // 2})
\\set b random({BACKGROUND_ROWS // 2 + 1}, {BACKGROUND_ROWS})
\\set amount random(1, 1000)
\\startpipeline
BEGIN;
UPDATE background SET balance = balance - :amount, moves = moves + 1 WHERE id = :a;
UPDATE background SET balance = balance + :amount WHERE id = :b;
INSERT INTO movements VALUES (:amount);
COMMIT;
\\endpipeline
"""

TOUCH_ENTRY = "UPDATE entries SET amount = amount WHERE id = %s"

ENTRY_COLUMNS = "id client client_version payer payer_version payee payee_version amount ticket".split()

QUERIES = {
    "head": f"SELECT id, version, balance, latest FROM accounts WHERE id < {HEAD} ORDER BY id",
    "accounts": "SELECT id, version, balance, latest FROM accounts WHERE id >= %s ORDER BY id LIMIT 8",
    "by_latest": "SELECT id FROM accounts WHERE latest = %s ORDER BY id",
    "recent": """SELECT client_version, id FROM entries WHERE client = %s AND client_version > %s
                 ORDER BY client_version""",
    "documents": "SELECT slot, entry, md5(body) FROM documents WHERE client = %s ORDER BY slot",
    "batch": "SELECT count(*), sum(n), min(entry), max(entry) FROM batches WHERE client = %s",
    "account_totals": "SELECT count(*), sum(balance), sum(version), sum(balance * id) FROM accounts",
    "entry_totals": "SELECT count(*), sum(amount), sum(id), sum(ticket) FROM entries",
    "ballast_totals": "SELECT count(*), sum(total), sum(total * n) FROM ballast",
    "background_totals": """SELECT count(*), sum(balance), sum(moves) - (SELECT count(*) FROM movements)
                            FROM background""",
}
TOTALS = [name for name in QUERIES if name.endswith("_totals")]


def head_with_side_table(client: int) -> str:
    """One statement, since TRUNCATE and DROP need not respect an older snapshot."""
    return f"""SELECT id, version, balance, latest, (SELECT count(*) FROM side_{client}),
               (SELECT sum(entry) FROM side_{client}) FROM accounts WHERE id < {HEAD} ORDER BY id"""


def random_transfer(rng: random.Random, client: int, serial: int) -> Event:
    def skewed() -> int:
        return rng.randrange(CLIENTS, rng.choice([CLIENTS + 4, HEAD, ACCOUNTS, ACCOUNTS]))

    payer = payee = skewed()
    while payee == payer:
        payee = skewed()
    amount = rng.randint(1, 1000)
    return {"id": serial * 100 + client, "client": client, "payer": payer, "payee": payee, "amount": amount}


def random_extras(rng: random.Random) -> Event:
    """What a transfer does besides. All of it touches only the client's own rows, or commutes."""
    extras: Event = {}
    if rng.random() < 0.02:
        size = rng.choice([0, 100, 3_000, 9_000, 40_000, 40_000, 300_000, rng.randrange(1_500_000)])
        extras["document"] = {"slot": rng.randrange(DOCUMENT_SLOTS), "size": size}
    if rng.random() < 0.01:
        extras["batch"] = rng.choice([0, 1, 50, 600])
    if rng.random() < 0.01:
        extras["side"] = random_side_change(rng)
    if rng.random() < 0.005:
        first = rng.randint(1, BALLAST_ROWS - 200)
        extras["ballast"] = [first, first + 200]
    return extras


def random_side_change(rng: random.Random) -> Event:
    action = rng.choice(["replace", "truncate", "append", "append", "drop"])
    return {"action": action, "rows": rng.choice([1, 100, 2000])}


def document_body(write: Event) -> bytes:
    return random.Random(write["id"]).randbytes(write["document"]["size"])


def document_digest(write: Event) -> str:
    return hashlib.md5(document_body(write)).hexdigest()


def account_update(write: Event, account: int) -> tuple[str, list[Any]]:
    change = {write["payer"]: -write["amount"], write["payee"]: write["amount"]}.get(account, 0)
    return (
        """UPDATE accounts SET version = version + 1, balance = balance + %s, earlier = latest, latest = %s
           WHERE id = %s RETURNING id, version, earlier""",
        [change, write["id"], account],
    )


def entry_insert(write: Event) -> tuple[str, list[Any]]:
    versioned = "%s, (SELECT version FROM accounts WHERE id = %s)"
    accounts = [write[role] for role in ("client", "payer", "payee") for _ in range(2)]
    return (
        f"""INSERT INTO entries ({", ".join(ENTRY_COLUMNS[:-1])})
            VALUES (%s, {versioned}, {versioned}, {versioned}, %s) RETURNING ticket""",
        [write["id"], *accounts, write["amount"]],
    )


def stray_insert(entry: int, client: int) -> str:
    """An entry that is never committed."""
    return f"INSERT INTO entries VALUES ({entry}, {client}, -1, 0, 0, 0, 0, 1, 0)"


def plain_extras(write: Event) -> Iterator[str]:
    """The extras that need neither a large parameter nor COPY."""
    if "ballast" in write:
        first, last = write["ballast"]
        yield f"UPDATE ballast SET total = total + {write['amount']} WHERE n BETWEEN {first} AND {last}"
    if write.get("repads"):
        yield f"UPDATE ballast SET padding = repeat(md5('{write['id']}'), 32) WHERE n <= {REPADDED_ROWS}"
    if "side" not in write:
        return
    table, action = f"side_{write['client']}", write["side"]["action"]
    if action in ("replace", "drop"):
        yield f"DROP TABLE IF EXISTS {table}"
    if action == "drop":
        return
    yield f"CREATE TABLE IF NOT EXISTS {table} (entry bigint, n integer, note text, PRIMARY KEY (entry, n))"
    if action == "truncate":
        yield f"TRUNCATE {table}"
    yield f"""INSERT INTO {table} SELECT {write["id"]}, n, repeat(md5(n::text), 3)
              FROM generate_series(1, {write["side"]["rows"]}) AS n"""
    if action == "append":
        yield f"CREATE INDEX IF NOT EXISTS {table}_by_n ON {table} (n)"
