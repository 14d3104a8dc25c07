"""The three ways in which a driver sends a payment that has no idempotency key."""

from typing import Any

import psycopg

Connection = psycopg.Connection[Any]
Payment = tuple[int, int]  # The payer, and its own number.

# Nothing is unique in it, so a payment that is made twice shows twice.
LEDGER = "CREATE TABLE paid (payer int, number int, serial bigserial)"
PAY = "INSERT INTO paid (payer, number) VALUES (%s, %s) RETURNING serial"


def pay_alone(connection: Connection, payment: Payment) -> int:
    [(serial,)] = connection.execute(PAY, payment)
    return int(serial)


def pay_in_block(connection: Connection, payment: Payment) -> int:
    with connection.transaction():
        return pay_alone(connection, payment)


def pay_in_pipeline(connection: Connection, payment: Payment) -> int:
    with connection.pipeline():
        connection.execute("BEGIN")
        cursor = connection.execute(PAY, payment)
        connection.execute("COMMIT")
    [(serial,)] = cursor
    return int(serial)


STYLES = (pay_alone, pay_in_block, pay_in_pipeline)
