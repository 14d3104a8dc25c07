"""Connects shards that have outbox.sql, and reconciles them after a rollback or a restore. Uses psycopg 3.

It may be repeated at any time, also while clients pay or after it was interrupted.
"""

import argparse
import itertools
import time
from collections.abc import Iterator
from typing import Any, TypeAlias

import psycopg
from psycopg.conninfo import make_conninfo
from psycopg.sql import SQL, Identifier, Literal

Connection: TypeAlias = "psycopg.Connection[tuple[Any, ...]]"
BATCH = 1000


def disconnect(shards: dict[str, Connection], sender: str, receiver: str) -> None:
    name, slot = f"from_{sender}", f"to_{receiver}"
    if shards[receiver].execute("SELECT 1 FROM pg_subscription WHERE subname = %s", [name]).fetchone():
        # A restored shard's subscription names the original's slot, which it must leave alone.
        for step in (
            "ALTER SUBSCRIPTION {} DISABLE",
            "ALTER SUBSCRIPTION {} SET (slot_name = NONE)",
            "DROP SUBSCRIPTION {}",
        ):
            shards[receiver].execute(SQL(step).format(Identifier(name)))
    drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = %s"
    deadline = time.monotonic() + 90
    while True:
        try:
            shards[sender].execute(drop, [slot])
            return
        except psycopg.errors.ObjectInUse:  # Its stream has yet to end.
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def lost_rows(shards: dict[str, Connection], receiver: str) -> Iterator[tuple[str, str]]:
    """Those that the receiver has booked, and that their senders no longer have: each sender, and the row."""
    columns = "SELECT key, is_refund, sender, r::text FROM received r"
    order = f"ORDER BY key, is_refund, sender LIMIT {BATCH}"
    rows = shards[receiver].execute(f"{columns} {order}").fetchall()
    while rows:
        for sender in {row[2] for row in rows}:
            theirs = [row for row in rows if row[2] == sender]
            question = "SELECT key, is_refund FROM outbox WHERE key = ANY (%s) AND receiver = %s"
            sent = set(shards[sender].execute(question, [[row[0] for row in theirs], receiver]))
            yield from ((sender, row[3]) for row in theirs if row[:2] not in sent)
        after = f"{columns} WHERE (key, is_refund, sender) > (%s, %s, %s) {order}"
        rows = shards[receiver].execute(after, rows[-1][:3]).fetchall()


def connect(shards: dict[str, Connection], sender: str, receiver: str, conninfo: str) -> None:
    feed = f"to_{receiver}"
    if not shards[sender].execute("SELECT 1 FROM pg_publication WHERE pubname = %s", [feed]).fetchone():
        publish = SQL(
            "CREATE PUBLICATION {} FOR TABLE outbox WHERE (receiver = {}) WITH (publish = 'insert')"
        )
        shards[sender].execute(publish.format(Identifier(feed), Literal(receiver)))
    # The first copy sends the whole outbox through the trigger, which books only what is missing.
    subscribe = SQL("CREATE SUBSCRIPTION {} CONNECTION {} PUBLICATION {} WITH (slot_name = {})")
    shards[receiver].execute(
        subscribe.format(Identifier(f"from_{sender}"), Literal(conninfo), Identifier(feed), Literal(feed))
    )
    shards[sender].execute("INSERT INTO peers VALUES (%s) ON CONFLICT DO NOTHING", [receiver])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shards", nargs="+", metavar="NAME=CONNECTION", help="every shard, as a superuser")
    parser.add_argument("--list", action="store_true", help="only show what would be put back")
    args = parser.parse_args()
    given = dict(shard.split("=", 1) for shard in args.shards)
    # A standby cannot be changed, and rows that it has yet to replay would look lost.
    addresses = {name: make_conninfo(text, target_session_attrs="read-write") for name, text in given.items()}
    shards = {name: psycopg.connect(conninfo, autocommit=True) for name, conninfo in addresses.items()}
    for name, shard in shards.items():
        if missing := {peer for (peer,) in shard.execute("SELECT name FROM peers")} - shards.keys():
            parser.error(f"name {', '.join(sorted(missing))} too, which {name} pays")
        # Under another's name it would be taken to have lost all of that one's payments.
        default = (
            "SELECT column_default FROM information_schema.columns WHERE (table_name, column_name) = (%s, %s)"
        )
        if shard.execute(default, ["outbox", "sender"]).fetchone() != (f"'{name}'::text",):
            parser.error(f"the shard that you call {name} has another name")
    pairs = [] if args.list else list(itertools.permutations(shards, 2))

    for sender, receiver in pairs:
        disconnect(shards, sender, receiver)
    for receiver in shards:
        for sender, row in lost_rows(shards, receiver):
            print(f"{sender} has lost {row}", flush=True)
            if not args.list:
                shards[sender].execute("SELECT put_back(%s::outbox)", [row])
    for sender, receiver in pairs:
        connect(shards, sender, receiver, addresses[sender])


if __name__ == "__main__":
    main()
