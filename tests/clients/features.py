"""Prints what psycopg sees of a server. PostgreSQL and Tideline must print the same."""

from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from uuid import UUID

import psycopg
from psycopg.types.json import Jsonb

COLUMNS = "name, amount, key, at, day, wait, body, doc, rate"
INSERT = f"INSERT INTO items ({COLUMNS}) VALUES ({', '.join(['%s'] * 9)})"


def row(name):
    at = datetime(2024, 3, 31, 1, 30, tzinfo=UTC)
    return [
        name,
        Decimal("-0.005"),
        UUID(int=7),
        at,
        date(2024, 2, 29),
        timedelta(days=-1, seconds=1),
        b"\0",
        Jsonb([1]),
        0.1,
    ]


with psycopg.connect(options="-c timezone=America/New_York") as connection:
    connection.read_only = False
    connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
    connection.cursor().executemany(INSERT, [row(f"many {i}") for i in range(8)])
    with connection.cursor().copy(f"COPY items ({COLUMNS}) FROM STDIN") as copy:
        copy.write_row(row("tab\there"))
    connection.commit()

    try:
        with connection.transaction(), connection.transaction("inner"):
            connection.execute(INSERT, row("many 1"), prepare=True)
    except psycopg.IntegrityError as error:
        print(error.sqlstate, error.diag.constraint_name, error.diag.message_detail)

    for binary in (False, True):
        cursor = connection.execute(
            "SELECT * FROM items WHERE id = ANY (%s) ORDER BY id", [[1, 9]], binary=binary
        )
        print(cursor.fetchall(), [tuple(column) for column in cursor.description])
    with connection.pipeline():
        answers = [connection.execute("SELECT %s + count(*) FROM items", [10**i]) for i in range(0, 24, 4)]
    print([answer.fetchone() for answer in answers])

    with connection.cursor("named") as cursor:
        cursor.itersize = 4
        print(list(cursor.execute("SELECT name FROM items WHERE id > %s ORDER BY name DESC", [2])))
    connection.rollback()
    print(connection.execute("SELECT count(*) FROM items").fetchone())
