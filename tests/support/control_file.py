"""Changes a stopped node's control file."""

import struct

from imagined_archive import crc32c

SLOT_BYTES = 512 << 10
HEAD = struct.Struct("<8sIQ")


def varint(data, at):
    """Gives it, and where it ends."""
    value = shift = 0
    while data[at] & 0x80:
        value, shift, at = value | (data[at] & 0x7F) << shift, shift + 7, at + 1
    return value | data[at] << shift, at + 1


def end_of_positions(payload):
    at = 8
    for fixed_bytes_after in (1, 0, 16 + 7 * 8):  # Of the shard's id, the reason and the history.
        size, at = varint(payload, at)
        at += size + fixed_bytes_after
    return at


def without_digests(payload):
    at = end_of_positions(payload)
    count, digests = varint(payload, at)
    return payload[:at] + b"\0" + payload[digests + 16 * count :]


def with_log_from_redo(payload):
    at = end_of_positions(payload) - 7 * 8  # The log's start, its reach, the redo pointer and the ceiling.
    return payload[:at] + payload[at + 16 : at + 24] * 4 + payload[at + 32 :]


def forget_version_digests(folder):
    """As in a folder that an older release left."""
    rewrite(folder, without_digests)


def begin_log_at_redo(folder):
    """As on a node that fell idle, and then retired its log."""
    rewrite(folder, with_log_from_redo)


def rewrite(folder, change):
    for name in ("control", "control.twin"):
        stored = bytearray((folder / name).read_bytes())
        for slot in (0, SLOT_BYTES):
            magic, version, size = HEAD.unpack_from(stored, slot)
            payload = change(stored[slot + HEAD.size :][:size])
            sealed = HEAD.pack(magic, version, len(payload)) + payload
            stored[slot : slot + len(sealed) + 4] = sealed + struct.pack("<I", crc32c(sealed))
        (folder / name).write_bytes(stored)
