# A dump fails after a rollback past `MAXVALUE`

- **Found by** reading [the fix for rollbacks](rollback-gave-numbers-again.md). It is open.
- **How it shows.** A sequence's limit was raised, it gave larger numbers, and a rollback took the limit back. Its dump fails at `setval`, with `22003`.
- **Cause.** The sequence stays past its limit, so that it repeats no number once that is raised again. PostgreSQL has no such state.
- **Rejected, without a trial.** Showing the limit as `last_value`: the dump would load, and its copy would later repeat numbers in silence. Raising the limit in the rollback: the usual migration is from `integer` to `bigint`, so the column's type would have to change too.
- **Why nothing small is left.** A dump carries only the limit and the last value, and loads them with a plain `setval`. So one of the two must be false, or `setval` must accept from everyone a value that PostgreSQL refuses.
- **Test.** `test_a_sequence_that_a_rollback_has_exhausted_loads` is expected to fail.
