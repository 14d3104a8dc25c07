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


def without_digests(payload):
    at = 8
    for fixed_bytes_after in (1, 0, 16 + 7 * 8):  # Of the shard's id, the reason and the history.
        size, at = varint(payload, at)
        at += size + fixed_bytes_after
    count, digests = varint(payload, at)
    return payload[:at] + b"\0" + payload[digests + 16 * count :]


def forget_version_digests(folder):
    """As in a folder that an older release left."""
    for name in ("control", "control.twin"):
        stored = bytearray((folder / name).read_bytes())
        for slot in (0, SLOT_BYTES):
            magic, version, size = HEAD.unpack_from(stored, slot)
            payload = without_digests(stored[slot + HEAD.size :][:size])
            sealed = HEAD.pack(magic, version, len(payload)) + payload
            stored[slot : slot + len(sealed) + 4] = sealed + struct.pack("<I", crc32c(sealed))
        (folder / name).write_bytes(stored)
