# Triggers

Ledgers use triggers to forbid changes, and to check at the commit that a transaction balances. A path that skips one breaks the books
without any error. So the design is about having few paths.

| Question | Options | Chosen |
|---|---|---|
| Where is a trigger stored? | In a record of its own; in its table's | The table's. Kept plans, old snapshots and cascades already notice when that changes |
| Who fires them? | Each operator; a `RowListener`; `TableWriter` | `TableWriter`. A listener cannot change a row. It also gets one list of columns, while `UPDATE OF` needs the assigned ones and foreign keys need all that a trigger may change |
| How does a waiting writer avoid firing twice? | Fire, write, and undo on a conflict; lock first | Lock first, as PostgreSQL does. Nothing undoes a notice or a draw from a sequence. The lock's strength follows the SET list, or a trigger that stamps a time would block every child's key check |
| Where do AFTER events wait? | In a queue of their own; with the foreign keys' | With those. PostgreSQL interleaves them by row and by name, and a trigger may insert the parent that a check then finds |
| What does an event hold? | The row's key and version; a copy | A copy. Rows are updated in place, and the list already spills |
| A trigger cancels a cascade | Leave an orphan, as PostgreSQL does; fail | 23503. With an orphan, the shard's own dump would not load |
| `OLD.* IS DISTINCT FROM NEW.*` | Expand it by column; pass whole rows | Whole rows. The expanded form would miss a column that is added later |

Transition tables are refused. None of the four public schemas at hand uses them.

## Against PostgreSQL

A generator puts up to eight triggers on a parent and its child. They skip, change, move, fail, write both tables, catch errors and set constraints,
and each tells in a notice what it sees. Two more generators step two sessions over tables whose triggers count their calls.

- It found a lost change that was older than triggers. Each write operator noted, when it opened, whether a nested statement had written yet.
  A write in `WITH` opens late, so it passed over a row that a function had changed before. The same rule gave a false 27000 when two parts of
  one statement met the same row. The statement now keeps one set of the rows that it has changed itself.
- Wrong guess: that PostgreSQL ignores what an AFTER trigger returns. It tests the row's shape.
- Wrong guess: that a deferred `STABLE` trigger sees the whole transaction there. Without an explicit `COMMIT` it misses the last statement. That is not copied.
- A function in `FROM` runs again there only if its arguments depend on something that has changed. That is a rule of its scan node, so no plan alters it.
  Here a call that refers to no outer row now keeps its rows too, if it is volatile or a user's.

## Cost

`bench/sql_triggers.py`: milliseconds for 20,000 rows, the best of three, on four cores of a crowded machine. PostgreSQL 18 ran without `fsync`.

| Trigger | One UPDATE | PostgreSQL | One INSERT | PostgreSQL | An UPDATE for each row | PostgreSQL |
|---|--:|--:|--:|--:|--:|--:|
| None | 8 | 49 | 8 | 28 | 34 | 202 |
| BEFORE, sets a column | 43 | 70 | 45 | 38 | 63 | 132 |
| AFTER, inserts a row | 63 | 100 | 83 | 93 | 83 | 177 |
| Deferred, runs a query | 60 | 239 | 71 | 201 | 113 | 336 |

PostgreSQL's 202 beside its 132 shows the noise. The worst case is a large insertion with a BEFORE trigger, which loses its batches.
A function that reads no table could keep them; that is not built.

Tables without triggers, in `bench/micro/sql_statements`: microseconds in three alternating runs.

| | Before | After |
|---|---|---|
| Point read, prepared | 0.86, 0.81, 0.87 | 0.84, 0.82, 0.83 |
| Payment | 8.55, 5.25, 5.73 | 5.70, 5.30, 5.62 |
| Insert of 100 rows | 169, 128, 133 | 163, 137, 133 |
