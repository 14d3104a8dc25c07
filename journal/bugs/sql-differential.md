# Bugs found by comparing with PostgreSQL

| What | How it was found | Fix |
|---|---|---|
| `ORDER BY` was skipped when a join started from a single row of one table and the order was on another's column | Generated queries, once in 21,000 | A path claims an order only if every key is its own table's |
| `INSERT` waited, and could deadlock, on a row that another transaction had only locked with `FOR UPDATE` | Generated schedules, 6 of 150 | A search for a duplicate does not wait for a mere lock |
| `INSERT` into a table without columns inserted nothing: the row's null pointer was taken for the end | A written case | The end is signalled apart from the row |
| `date($1)` read its parameter as a date, where PostgreSQL reads a `timestamptz` and may get another day | Generated expressions | Refused unless the parameter has a type |
| A stored `varchar` comparison gained a cast when it was read back, which would keep a partial index from matching its queries | Tracing a difference in `pg_get_constraintdef` | Comparisons drop that cast, written or not |
| The binary form of an infinite numeric had scale 0, not 32 | Generated expressions | Send 32 |
| Both members of a deadlock could be chosen as its victim, since the first stayed in the row's queue for a moment after failing | Reading the code after a schedule, once in about 100 deadlocks, did not end with exactly one victim. Not reproduced since | The victim leaves the queue before the mutex is released |
| At `REPEATABLE READ`, after inserting a key whose row another transaction had just removed, an index scan gave the new row twice: the old row's entry was still visible and led to it | A generated schedule, once in 1,000 | Such an insertion fails with `40001` |
| An upsert judged and computed its update on a row that another transaction held by `FOR UPDATE`, so a debit could fail a `CHECK` that the holder was about to satisfy | Reading the code for the tolerated waits, below | It takes the row's lock first |
| `ON CONFLICT (code)` took a `NULL` code for a conflict when the primary key matched too: such an entry's key ends in the row's | The same | Only an entry that must be unique can arbitrate |
| `sum(x) OVER ()` straight over a join gave wrong values in other columns. It restored a saved row into slots that the join still used | Generated queries, 4 in 112,000; 23,000 had passed | The first frame is read without restoring |
| A transaction's isolation level could be changed inside a savepoint | Generated statements | `25001` |
| A `BETWEEN` whose second bound failed to bind touched a temporary out of scope, under GCC 12 | Generated expressions, with AddressSanitizer | No braced list inside that conditional |

Three more kinds, from the migrations, were [fixed later](migrations-differed.md).

A long run of schedules once lost its place, probably because PostgreSQL's set-up waited for autovacuum. Only a wait for the other session counts now.

## Differences that were tolerated

The schedules once ended early at five kinds of difference, in 19 of 1,000. Four were choices of when to wait, and are gone:

| Tideline used to | Now |
|---|---|
| Report a duplicate in a secondary index at once, though an open transaction had updated that row | Waits for the row's writer, then looks again |
| Hold an upsert's arbiter while waiting for the primary key, and so deadlock with a plain insert | Tries without waiting; if blocked, lets go and waits in the indexes' order |
| Leave a row unlocked that no longer matched after a wait | Locks it |
| At `REPEATABLE READ`, wait for a row that it could not write anyway, or fail before a wait that PostgreSQL makes | Does each at PostgreSQL's moment |

Copying PostgreSQL's upsert outright would have been simpler: check the arbiters, then insert in order. But then two
racing retries of one payment, alike in both keys, can get `23505` from the primary key instead of doing nothing. Trying
the arbiters first keeps that from happening.

The fifth stays. At `REPEATABLE READ`, PostgreSQL lets a transaction insert a unique key whose deleted row its snapshot
still sees, and then shows it two rows with that key. A clustered tree has one row a key, and plans rely on that. Failing
later, at the first read of that key, would narrow the difference but not end it. `40001` is an answer that such a
transaction must already handle. The schedules now check that PostgreSQL really shows the key twice.
