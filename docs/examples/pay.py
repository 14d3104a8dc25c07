"""Makes each payment on standard input ("key payer payee amount") exactly once. Uses psycopg 3.

PGHOST and PGPORT list every node, separated by commas.
"""

import contextlib
import itertools
import os
import socket
import sys
import threading
import time
from collections.abc import Iterator

import psycopg


@contextlib.contextmanager
def time_limit(connection: psycopg.Connection, seconds: float) -> Iterator[None]:
    """Breaks the connection after that time, since a paused primary never answers."""
    with socket.socket(fileno=os.dup(connection.fileno())) as same:
        timer = threading.Timer(seconds, same.shutdown, [socket.SHUT_RDWR])
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()


def pay(connection: psycopg.Connection, key: str, payer: int, payee: int, amount: int) -> None:
    with time_limit(connection, 10), connection.transaction():
        insert = "INSERT INTO transfers VALUES (%s, %s, %s, %s) ON CONFLICT (key) DO NOTHING"
        if connection.execute(insert, [key, payer, payee, amount]).rowcount == 0:
            return  # An earlier attempt was saved.
        update = "UPDATE accounts SET balance = balance + %s WHERE id = %s"
        for account, change in sorted([(payer, -amount), (payee, amount)]):
            if connection.execute(update, [change, account]).rowcount != 1:
                raise LookupError(f"account {account} does not exist")


def main() -> None:
    # Given the whole list, psycopg 3.1.7 stops at the first machine that is down. So try each in turn.
    hosts, ports = os.environ["PGHOST"].split(","), os.environ.get("PGPORT", "5432").split(",")
    nodes = zip(itertools.cycle(hosts), itertools.cycle(ports))
    connection = None
    for line in sys.stdin:
        key, payer, payee, amount = line.split()
        deadline = time.monotonic() + 60
        while True:
            try:
                if connection is None:
                    host, port = next(nodes)
                    connection = psycopg.connect(
                        host=host, port=port, target_session_attrs="read-write", connect_timeout=2
                    )
                pay(connection, key, int(payer), int(payee), int(amount))
                break
            except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
                if time.monotonic() > deadline:
                    raise  # The outcome is unknown: keep the key, and try again later.
                if connection:
                    connection.close()
                connection = None
                time.sleep(0.05)
        print("paid", key, flush=True)


if __name__ == "__main__":
    main()
