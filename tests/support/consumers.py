"""Consumers of the stream of changes."""

import contextlib
import select
import struct
import threading

import psycopg2
from harness import PATIENCE_S, eventually
from psycopg2.extras import LogicalReplicationConnection

OPTIONS = {"proto_version": "1", "publication_names": "feed"}


@contextlib.contextmanager
def replication(conninfo, **options):
    """A cursor of psycopg2's client."""
    connection = psycopg2.connect(conninfo, connection_factory=LogicalReplicationConnection, **options)
    with contextlib.closing(connection):
        yield connection.cursor()


def next_message(cursor):
    """None after a short wait."""
    if not (message := cursor.read_message()):
        select.select([cursor], [], [], 0.05)
    return message


def messages_in(data):
    """Those in a file of pg_recvlogical, for tables that get only inserts. The last may be incomplete."""
    with contextlib.suppress(IndexError, ValueError, struct.error):
        at = 0
        while True:
            kind = chr(data[at])
            if kind == "R":
                end = data.index(0, data.index(0, at + 5) + 1) + 4
                for _ in range(struct.unpack_from("!h", data, end - 2)[0]):
                    end = data.index(0, end + 1) + 9
            else:
                end = inserted_row(data, at)[1] if kind == "I" else at + {"B": 21, "C": 26}[kind]
            assert data[end] == ord("\n")
            yield data[at:end]
            at = end + 1


def inserted_row(data, at=0):
    """The values of an Insert without NULLs, and where it ends."""
    row, end = [], at + 8
    for _ in range(struct.unpack_from("!h", data, at + 6)[0]):
        (size,) = struct.unpack_from("!i", data, end + 1)
        row.append(data[end + 5 : end + 5 + size].decode())
        end += 5 + size
    return row, end


def inserted_ids(messages):
    return [int(inserted_row(message)[0][0]) for message in messages if message[:1] == b"I"]


def read_transaction(cursor):
    """The ids that the next one inserted, and its position."""
    messages = []

    def ended():
        while message := next_message(cursor):
            messages.append(message.payload)
            if message.payload[:1] == b"C":
                return message.data_start
        return None

    end = eventually("a commit arrives", ended)
    return inserted_ids(messages), end


class Follower(threading.Thread):
    """Follows a slot as an application should: it keeps its position, and connects again after any error."""

    def __init__(self, conninfo, slot):
        super().__init__(daemon=True)
        self.conninfo, self.slot = conninfo, slot
        self.ids, self.position = [], 0
        self.stopping = threading.Event()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.join(PATIENCE_S)

    def run(self):
        while not self.stopping.wait(0.05):
            with contextlib.suppress(psycopg2.Error), replication(self.conninfo) as cursor:
                cursor.start_replication(self.slot, start_lsn=self.position, options=OPTIONS)
                self.follow(cursor)

    def follow(self, cursor):
        messages = []
        while not self.stopping.is_set():
            if not (message := next_message(cursor)):
                continue
            messages.append(message.payload)
            if message.payload[:1] == b"C":
                self.ids += inserted_ids(messages)
                self.position, messages = message.data_start, []
                cursor.send_feedback(flush_lsn=self.position, force=True)
