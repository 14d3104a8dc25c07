"""The client protocol message by message, for what no driver lets a test choose."""

import os
import socket
import struct

from harness import PATIENCE_S
from psycopg import pq


def message(kind, *fields):
    body = b"".join(field.encode() + b"\0" if isinstance(field, str) else field for field in fields)
    return kind.encode() + struct.pack("!i", 4 + len(body)) + body


SYNC, FLUSH = message("S"), message("H")


def query(text):
    return message("Q", text)


def parse(statement, text):
    return message("P", statement, text, bytes(2))


def bind(portal, statement, *values):
    sized = (struct.pack("!i", len(value.encode())) + value.encode() for value in values)
    return message("B", portal, statement, struct.pack("!hh", 0, len(values)), *sized, bytes(2))


def describe(kind, name):
    return message("D", kind + name)


def execute(portal, rows=0):
    return message("E", portal, struct.pack("!i", rows))


def one_shot(text):
    return parse("", text) + bind("", "") + execute("")


def summary(kind, body):
    """An error's SQLSTATE, a description's names and types, or the message's bytes."""
    if kind == "E":
        return next(field[1:] for field in body.split(b"\0") if field.startswith(b"C")).decode()
    if kind == "T":
        columns, rest = [], body[2:]
        while rest:
            name, rest = rest.split(b"\0", 1)
            columns.append((name, rest[6:10]))
            rest = rest[18:]
        return columns
    return body.rstrip(b"\0").decode() if kind in "CZ" else body


class Wire:
    def __init__(self, conninfo):
        self.login = pq.PGconn.connect(f"{conninfo} sslmode=disable".encode())
        assert self.login.status == pq.ConnStatus.OK, self.login.error_message
        self.pid = self.login.backend_pid
        self.socket = socket.socket(fileno=os.dup(self.login.socket))
        self.socket.settimeout(PATIENCE_S)
        self.input = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.input.close()
        self.socket.close()
        self.login.finish()

    def send(self, messages):
        self.socket.sendall(messages)

    def read(self, until="Z"):
        """The kind and summary of each message up to one of that kind, or to the connection's end."""
        replies = []
        while header := self.input.read(5):
            kind, body = chr(header[0]), self.input.read(int.from_bytes(header[1:], "big") - 4)
            if kind not in "NSt":  # Notices, settings and the types of parameters.
                replies.append((kind, summary(kind, body)))
            if kind == until:
                break
        return replies

    def ask(self, messages, until="Z"):
        self.send(messages)
        return self.read(until)
