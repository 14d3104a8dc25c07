# A node of 0.5.0 misreads two kinds of view that 0.6.0 makes

**Open.** Found by the check of the fixes to SQL, and shown on a standby of 0.5.0 behind a primary of 0.6.0.

| View | On 0.5.0 | Cause |
|---|---|---|
| It has `'leg[]'::regtype`, and 0.6.0 made the composite type `leg` | The constant shows as a number such as `939541507`, also in the view's text. A comparison with `pg_typeof` is false, so a row was missing. `'leg'::regtype` shows its name | The view stores the [number by which clients know that array](asyncpg-could-not-send-nested-rows.md), and 0.5.0 knows it by another |
| `a JOIN b USING (id)`, of an `int` and a `numeric`, shows `id` and groups by `b.id`. Or it shows `(SELECT id)` and groups by `id` | `42803` | 0.5.0 refuses those queries, which PostgreSQL 18 and 0.6.0 answer, and it plans a view from its text |

**Fix.** None was tried, since they were found after the last fixes.

**Tests.** `test_the_last_release_reads_a_views_array_of_a_new_type` and `test_the_last_release_reads_a_new_view_that_groups_over_using`, which are expected to fail.
