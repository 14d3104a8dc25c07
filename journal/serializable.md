# SERIALIZABLE

**The problem.** A pool that asked for `SERIALIZABLE` could not start. The usual ways to give it write under a fixed snapshot, so a payment fails whenever its busy payee has changed.

**The rule.** A writer commits only if all that it read is still true. The serial order is then the log's, so every snapshot is a serial state, and readers need no tracking, on standbys too.
A transaction moves to `READ COMMITTED` at its first write, and so queues for busy rows. [`txn`](../src/txn/README.md) has the argument, as X13 and X14.

| Option | Outcome |
|---|---|
| PostgreSQL's SSI | 9 to 37% of attempts fail, below. It promises nothing on standbys, or beside sessions at other levels |
| Optimistic, as in FoundationDB | In a model, 54% fail with a check of the payer's balance |
| Shared locks on all that is read | In that model, 82% fail once the payee is read too |
| **Check the reads at the commit** | Chosen |

## Measurements

`bench/isolation.py`: a million accounts, 64 clients, one synchronous standby, a payee with 6%, data in memory. Medians of seven runs of 2 s, and three for PostgreSQL 18.
Other work kept the machine at twice its cores, and runs of one case differed threefold. So trust the shares that fail, and compare rates only within a pair.

| Before it pays, it reads | `READ COMMITTED` | `SERIALIZABLE` | Fail | PostgreSQL, `READ COMMITTED` | `SERIALIZABLE` | Fail |
|---|---|---|---|---|---|---|
| Nothing | 33,500 | 30,500 | 0 | 8,800 | 6,100 | 9% |
| The payer's balance | 7,500 | 6,900 | Under 0.01% | 8,500 | 5,000 | 19% |
| That, and a quiet column of the payee | 7,000 | 7,500 | 0.01% or less | 7,900 | 4,400 | 31% |
| That, and the payee's balance | 8,300 | 3,600 | 44% | 8,900 | 4,600 | 31% |
| The same, `FOR UPDATE` | 4,300 | 4,000 | 0 | 4,700 | 4,900 | 37% |

Eleven more pairs, on a less crowded machine, gave 22,200 against 21,300 for the second load, and 36,000 against 36,300 for the third. In both, 0.004% of attempts failed.
In a profile of the third load, recording and checking take 3.2% of the primary's processor time. At `READ COMMITTED`, the line takes 0.13%.

**The busy balance that is read without a lock** could be helped by locking, in the retry, the row on which the last attempt failed. The last two rows bound the gain at about a tenth of the rate, since the row is then held through a round trip.
It would also make a plain `SELECT` lock, and so let a reader deadlock. It was not built.

## Choices inside the rule

| Question | Chosen | Why not the other |
|---|---|---|
| When does a read of an updated row count? | It is dropped once the row is held, and a rollback to a savepoint records the row again | Keeping it costs a lookup at the commit, and a batch job would soon merge its reads and then fail on any payment |
| A range that feeds an update of a busy row | That key is excepted, and read again | The first plan did so only for lookups by key |
| A duplicate | Only its existence counts, and `DO UPDATE` locks before it looks | With its values, `ON CONFLICT DO NOTHING` on a busy account would fail |
| A foreign key's parent | Its key lock protects the read | Otherwise a large load merges those reads into one range over all accounts |
| Merged reads | Any new version conflicts | Comparing values at the oldest position misses a row that changed and changed back around a later read |
| Tickets | Only a lane's own store, while the line is empty | A shared counter would cost every level a contended cache line |
| Definitions | Committed catalogs are compared, for the relations that were used | Any change of the catalog would do, but temporary tables change it all the time. The transaction's own catalog would conflict with its own DDL |
| A caught error | Is not checked | The commit is. A check for each would make a loop of handlers quadratic |

## What the tests found

The random schedules found one hole in about 30 runs. A statement waited for a row that was then deleted, and an equal row took its key. The statement saw no row, and the read compared equal.
We had thought that the first read would cover a row found gone. Now a statement that has acted on two moments always conflicts.
Reading the code found another: a foreign key's check depends on its parent's partitions, which no statement names.

A later test of 70 kinds of read found that enums, domains and the names of schemas were not compared, and that a read through the transaction's own new index was lost with a rollback to a savepoint.
It also held each catalog that it had used, which came to 570 MiB for 600 statements beside 2,000 tables, and 3 MiB of reads that no budget counted. Now it holds one catalog, and all reads share 256 MiB.

Three kinds of write skew, raced on tables larger than the cache, left no anomaly in 61,000 transactions. At `REPEATABLE READ` they left 2,740 within three seconds.

Nineteen omissions were tried one at a time, and each failed a test: every kind of read, the helpers' reads, the merge, each of the four waits, and the checks of definitions and before an error.
