# A row's values landed in other fields when its table was altered during a call

**Problem.** A function with `DECLARE r accounts; ... SELECT * INTO r FROM accounts` waited for `ALTER TABLE accounts DROP fee`, and then
gave the next column's 9999 as `r.balance`. PostgreSQL gave 100. The function had been compiled with the old columns, its query
was planned again with the new ones, and values went into fields by their places. A result of the table's type went wrong in the same way, and
a column that had become `numeric` was rounded to its old type. Reading the code suggested it, and two sessions showed it.

**Options.** Only the last was built.

- Lock every table that a variable names. A call would wait for tables that it never reads, and a function that alters the table itself would stay wrong.
- Always use the newest columns. A row that was read before the change, as in a loop that commits, would then be the one misplaced.
- Use whichever known shape of the type has the row's own names and types. While the catalog is the one of compilation, nothing is compared.

**What failed at first.** With only that, `SELECT cents FROM f()` failed with `42804`, 85 times in 60 changes under load: a function in `FROM` had all
its fields unpacked, the dropped one too. Now only those that the query uses are, and 52 changes gave no such error.
