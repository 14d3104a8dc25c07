# Consumers of changes had no budget

**Found by** the outside check of memory and growth.

**How it showed.** One row of 32 MB and ten consumers took a primary from 53 to 2,209 MiB, with `query_memory` at 256 MiB. Under a cap it was killed, and so was its successor, which was asked for the same row.

**Cause.** Each consumer held the row twice and its message three times, and kept most of those buffers afterwards. Nothing counted them.
Reading found three more things that each consumer could hold: 16 MiB of open transactions, 4,096 descriptions of any size, and about 100 MiB of read-ahead in the archive.

**Fix.** All four are charged to the session, and all consumers together get a quarter of `query_memory`. Without room, transactions spill, descriptions are forgotten, and the archive is read one chunk at a time.
A row waits instead, before it is read. The first in line goes on without room, so every row is sent in the end. A waiting consumer is still heard, and gets keepalives.
A row's text can be thousands of times its size, so a message that outgrows its estimate is dropped, and written again with more.

**Considered.** `53200` would stop a consumer at the same row for good. The turns that sorts take let one more go ahead each 100 ms, so slow consumers would all get in.
Sending from a temporary file would free the turn sooner, but makes the stream depend on free disk.

**Tests.** `test_stream_memory.py`. The case that showed the bug now peaks at 399 MiB.

**Cost.** A consumer that stops reading within a large row keeps its share until `wal_sender_timeout` ends it. Once such consumers hold the whole share and the first place in line, others wait at rows of over 120 KiB.
The estimate is checked between columns, so for a moment each consumer can still hold one column's text beyond it.

**Later.** An array's text was still written whole before the stream asked for room: 800 MB for 80,000 numerics of a large scale. Writing now gives up once it passes the room that the stream has, and that is doubled for the next try.
`StreamMemory.AValueWithAHugeTextIsNotWrittenBeforeItsTurn` shows it.
