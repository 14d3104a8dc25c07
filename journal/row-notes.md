# Row notes, and decoding them

**Problem.** A ledger feeds its warehouse and its fraud checks from its log. Ours holds only the bytes that differ in each page: an account's update omits 169
bytes of a 204-byte row, and no record says which row it is. So rows must be logged, for published tables only, and a 7 KiB receipt must not be logged twice.

## Where a note goes

| Option | Finding |
|---|---|
| Rebuild rows from their versions at replay | Not built. A standby would read 80,000 more leaves a second, and the archive could not be decoded |
| A note in the record of each row's edit | The first plan; not built. Every note would carry the transaction's id, be copied under the leaf's latch, and need a second note for each rollback |
| **Gather them in the transaction** | One record of about 550 bytes just before a payment's commit. A short transaction that rolls back logs nothing |

The notes form a stream, and each record says at which offset its piece belongs. That one field covers savepoints, failed statements, the retries of `ON CONFLICT` and of a
batch, and a decoder that began too late. The record that fills a large value's page is a piece of the same stream, so the decoder needs no map of pages.

Filters and column lists are applied by the decoder. In the writer they would save log, but a filter's error would fail a payment, and each publication would need its own note.

## How the decoder knows a table's columns

| Option | Finding |
|---|---|
| A history of the catalog, written by DDL and kept until every slot has passed | The first plan; not built. `ALTER TYPE` and `ALTER TABLE` can commit side by side, so neither sees the version that writers then use. Removal would tie the catalog to slots |
| A description in every transaction | Not built. It is larger than the row |
| A description now and then in the log | Not built. Every restart position would have to reach back to the last one, and a slow writer races with that |
| **Stored under its digest, by the first writer** | 8 bytes a row. It needs no order, no lock and no word from slots. Nothing removes one, so each distinct version of a published table keeps a few hundred bytes for ever |

## Numbers

On four cores of a shared and crowded machine. `bench/micro/changes_speed`, for one payment, the best of 15 rounds:

| | Five rows | With a receipt |
|---|---|---|
| Bytes of log, not published | 740 | 8,119 |
| Published | 1,307 | 8,737 |
| Microseconds of the session, not published | 12.4 | 17.5 |
| Published | 12.8 | 18.3 |
| Microseconds of the decoder, text | 0.73 | 5.67 |
| Binary | 0.64 | 1.38 |

So the decoder by itself gives 6.8 million rows a second, or 1.1 million with receipts, where turning them into hex is most of the time. Peak is 240,000. It was not tuned.

`bench/changes.py --accounts 20000`, with a primary, a standby and the load on those four cores, in alternating rounds. A slot is drained by `pg_recvlogical` after the load has ended.

| Each round | Five rows | With a receipt |
|---|---|---|
| Thousand payments a second, not published | 59.6, 55.0, 51.6 | 25.4, 24.3, 27.0 |
| Published | 53.1, 58.1, 57.5 | 25.8, 26.2, 24.6 |
| The primary's microseconds, not published | 38.6, 40.3, 41.5 | 65.9, 70.4, 69.1 |
| Published | 41.1, 39.1, 40.8 | 70.1, 68.5, 67.4 |
| Bytes of log, not published and published (medians) | 895 and 1,444 | 8,304 and 8,885 |
| Thousand rows a second drained | 918, 761, 947 | 245, 221, 209 |
| The same from PostgreSQL 18 | 123, 202 | Not run |

The cost in rate is within the noise. The data was in memory, so where the disk is the limit, expect up to the 7% of log.
PostgreSQL first gave 114 to 122 thousand, on rounds so short that starting counted; the table has rounds four times as long.

## What went wrong

**A lock on each table.** Publishing must wait for writers that left no notes. Under `payments` that took 0.4 to 14 ms, and it looked done. With a round trip for each statement it
took up to 775 ms, in retries, since payments take their tables in another order than the catalog lists them. With eight writers that each began in a different table, it gave up with 55P03.
Now each writing transaction holds one more weak lock, and a superuser who publishes several tables takes just that one. Other users still lock each table, since they
may not stop writers of tables that are not theirs.

**A key does not give every value back.** A `numeric` loses its scale there, and a `char(n)` its padding. A `DELETE` would have named `1.5` where the `INSERT` had `1.50`. Such tables
note their old values, as `REPLICA IDENTITY FULL` does.

**"Any record may already carry a note."** Sequences had begun to use that payload, and a rollback would have taken a note for damage. Notes begin with a byte of their own.
