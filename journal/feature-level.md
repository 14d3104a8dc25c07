# One feature level, and tagged fields

## Problem

Each release had gates of its own: `upgraded`, `all_give_notice`, a mark in the catalog, feature bits in the handshake, and `node finish-upgrade`.
A report between nodes had 35 fields in fixed places, with empty places kept for 0.5.0. A node of the last release drops the fields of the shard record that it does not know when it writes that record.
So every new format needed its own proof that nobody old was left.

## The level

| Option | Verdict |
|---|---|
| An operator raises it with a command | It keeps a way back for as long as wanted. But a fix that needs a new format would stay off in every shard whose operator forgot, and safety should need no step of an upgrade |
| Each writer asks its peers' versions | A member that is down has no version, and a later primary would have to ask again |
| **The primary raises one number in the record, once every member has answered with support for it** | Chosen. The record then gets a version that 0.6.0 refuses, so no older program can drop a field |

The members are asked after the record is read, and the swap fails if the record has changed. So no member joins unasked.
A member that is down holds the level back until it returns or is removed, since it may return with its old program.

An etcd that goes back in time takes the level back. So the level gates only writing. Every node always reads all formats.

One gap is left. A member may be put back to 0.6.0 between its answer and the swap, which is normally milliseconds. It then cannot read the record, but may stream.
We did not add a second check for that: going back to an earlier release is not supported.

## The fields

| Option | Verdict |
|---|---|
| CBOR through the JSON library | No new package, but a report is sent several times a second, and would carry its field names |
| Generated Protocol Buffers | A code generator in the build, and a second set of structs beside ours |
| Tagged fields appended to the fixed form | The least code now, but the fixed part could never go |
| **protozero, with one table of members for each struct** | Chosen. It is headers only, and one table serves both directions |

The fixed form stays in `report_of_0_6.cpp`, for peers of that release, and can be deleted with the next one.
Only the report was converted, since it is the message that keeps growing. New requests use tagged fields. The stream's acknowledgements stay fixed, since they are on the commit path.

## What went wrong

protozero clears its current tag after a value is read, unless `NDEBUG` is set. The first reader asked for the tag again, took the field for unknown, and tripped an assertion. The first unit test found it.
