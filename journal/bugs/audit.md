# Found by the audit

The [audit](../../tests/audit/README.md) was written from the manual, without reading the engine or the
torture run. The engine was read only to explain a failure.

## Two waits ignored `statement_timeout`

The manual says that an answer waits until what it shows is saved, and that this wait can time out. A test
of that sentence killed both standbys and retried an unsaved insert. The retry hung for ten minutes, until
the shard was stopped: reporting an error cleared the statement's limits, so the duplicate-key error waited
without any. It now gets a new `statement_timeout`.

Reading that code showed the same fault in a primary's reads, which waited for a standby's confirmation
with no deadline and ignored a cancel. They now ask again at growing intervals, and check in between.
Neither fault gave a wrong answer.

Test: `test_an_answer_that_cannot_be_saved_or_confirmed_times_out`.

## The manual's advice for psycopg did not survive a dead node

With seed 9103, one connection to a shard with a full log and a dead `n1` failed with "server closed the
connection unexpectedly". The first guess, a race in accepting connections, was wrong: the error belonged
to the first host of the list, where nothing listened. It was reproduced without Tideline, with a socket
that refuses late. psycopg 3.1.7 polls libpq before the TCP connection is made, so libpq takes it as made,
and then does not try the next host. On loopback a refusal is nearly always instant, which hid this; across
a network it never is. The manual, its Python example and the tests' harness now try each host in turn.

## A standby's query can be too old after seconds

The manual said that a standby's query fails with `40001` only after ten minutes or 16 GiB of log. On
separate machines, under partitions and a slow network, ten of about 66,000 snapshots or payments met that
error; the one whose text was recorded was a standby's "snapshot too old". A primary forgets the queries of
a standby that it has not heard from. The error is safe, so the manual was corrected.

## A scan could fall behind the updates for good

Seed 20417, with `--clients 64`, failed because no payment was saved for 97 s. Nothing was lost or wrong.
Whole-table reads took 20 to 100 s on every node, and the payments resumed as the primary's read ended. The
likely link is the audit's `DROP INDEX`, which queued behind a reader, and writers behind it. Both were reproduced
apart, and [both are fixed](../old-snapshots.md). Runs of 600 s with 64 clients, on 8-core virtual machines:

| Engine | Seed | Faults | Result |
|---|--:|--:|---|
| 45dc2b4 | 20417 | 12 | Failed: writes did not resume |
| With the fixes to scans and locks | 20417 | 17 | Failed: a restart under load cancelled two statements with `57014`, which no client retries. They now get `57P01` |
| 8af5f7d | 20417, 52290 | 71, 46 | Both failed: the disk filled. Clean-up had fallen behind, and no primary lasted long enough to finish a round of it. One node held 3.6 GB of pages, where 0.4 GB now suffice |
| b7d3802 | 20417, 52290 | 146, 162 | Both passed, with 14 million transactions, 248 changes of primary and 209 restores |

## The last runs

Seed 77413 ran on commit 36a1e41, and the others on the engine of 92b80d2, all with four standbys.
No record broke a promise about data or answers.
Rewinds are those that polling `status` saw, so they are a lower bound. The load was far below the design's
peak: caches were 16 or 32 MiB on purpose, and the one machine was busy with other work.

| Where | Seed | Transactions | Faults | Changes of primary | Rewinds (copying pages) | Restores | Result |
|---|--:|--:|--:|--:|--:|--:|---|
| One machine | 20417 | 1,015,542 | 16 | 15 | 3 (2) | 23 | Failed: the stall above |
| One machine | 52290 | 1,583,684 | 82 | 58 | 14 (4) | 59 | Passed |
| One machine | 77413 | 432,074 | 34 | 25 | 6 (4) | 27 | Passed |
| Six machines | 31001 | 1,082,875 | 42 | 20 | 12 (0) | 55 | Passed |
| Six machines | 31002 | 535,750 | 25 | 18 | 7 (4) | 49 | Passed |

The six were virtual machines, with TLS and an encrypted repository in MinIO. Their faults were power losses
that drop unsynced writes, partitions, frozen primaries, emptied disks, switchovers and a slow, lossy network.
