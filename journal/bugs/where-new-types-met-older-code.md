# Where new types and partitions met older code

A fresh reader ran the new features against each other, against PostgreSQL 18, and beside a node of 0.4.0.

| What happened | Cause | Fix |
|---|---|---|
| A node of 0.4.0 panicked at reading a view with a `time` column | Only tables' columns passed the gate, but a view's record holds types too. The gate also listed the new types, and lacked `xid8` | Views pass it. It lists the types that 0.4.0 has, which cannot grow |
| A subscription deleted the wrong row of a table without a key | `IS NULL` also holds for a composite of NULLs, and `=` takes `1.0` for `1.00` | It tests with `num_nulls`, and first looks for the same text |
| A subscription with `binary` stopped at an array of an enum | The value holds the publisher's oid | As in PostgreSQL, only built-in oids are compared |
| A row stayed in a default partition, where no query by its key found it | The `INSERT` named that partition, and called a function that added the row's own. No lock stops the same session | The function's statement fails with `55006` |
| An aggregate read an integer as a value of another type | Its step was replaced by a strict one, after the only check | The check runs whenever the step is bound |
| A dump with an index or a partition key on a field, a slice or a row did not load | These are calls inside, and so were written without the parentheses that all but calls need | Only what is spelled as a call goes without |

Comparing only by text would be simpler, but would find no row where the subscriber's column has another scale. So equality remains as a second try.

A check or a default that calls a new built-in function still passes the gate. A node of 0.4.0 refuses to write that table, and skips nothing. A gate for it would need a list of every function and form that 0.4.0 binds.

## What found nothing

- 12,000 random searches of GIN indexes, and 19,000 random full joins, grouping sets and frames, each beside PostgreSQL.
- 38,000 writes to a partitioned table with GIN, generated columns, triggers and foreign keys, beside 600 attaches and detaches and five kills. 38,000 audits ran meanwhile, a quarter of them in the past.
- A subscription through 32 kills, pauses, cuts and switchovers, some of them during first copies.
- Notifications, `tideline.confirm = 'commit'` and `tideline_await_lsn` through seven primaries that died while their standbys were frozen.

PostgreSQL with pruning differs from itself without on nine statements of `test_random_trees` (seeds 1 to 22), so that test is right to turn it off.
