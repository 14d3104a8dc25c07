# Sequences were drawn from in another order than in PostgreSQL

**Found by** the tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| `SET root = currval('s'), id = DEFAULT` stored the previous id | The list was computed as written. PostgreSQL goes by the columns' order | It is sorted by column, for `DO UPDATE` too |
| `SELECT nextval('s') ... OFFSET 2` began at 1, not 3, and skipped rows took no advisory locks | Outputs were computed only for the rows that were sent | Volatile outputs are computed beneath an `OFFSET` |
| A scalar subquery's `nextval` was left out if nobody read its column | Only an output's own volatility counted | A subquery with a volatile expression or a row lock counts too, also under `OFFSET` |

**Test.** `tests/differential/cases/order_of_effects.sql`.

**Cost.** A skipped row computes its volatile outputs. Its other outputs are still left out, so they raise no error.
