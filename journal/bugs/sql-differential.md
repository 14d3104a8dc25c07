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
