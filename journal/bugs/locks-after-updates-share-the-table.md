# FOR UPDATE of very many updated rows holds up children of other rows

**Open.** A lead of the outside check of limits, reproduced on 0.4.0. A transaction updates 280,000 rows and then locks them `FOR UPDATE`. A child of any other row of that table
waits for its end. `FOR UPDATE` alone does not do this.

**Cause.** A version that only locks would hide the open update from inserters, so the stronger lock is kept in `SharedRows`. That list is bounded, and past 262,144 rows takes the whole table.

**Why it stays.** Writing the row again in place of a note would make the statement take it for its own write, and skip it. The outcome is a wait, and nothing is lost. No fix was built.

**Test.** `tests/known_issues/test_open_rows.py`, expected to fail.
