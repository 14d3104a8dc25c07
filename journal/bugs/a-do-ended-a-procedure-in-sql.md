# A `DO` ended the transaction of a procedure in SQL

**Found by** the second check of SQL before 0.6.0. No release had it.

**How it showed.** A `DO` rolled back inside a procedure in `LANGUAGE sql`, and the procedure's second half was saved alone.

**Cause.** A procedure hands its right to commit on to a `DO`. One in SQL was given that right too.

**Fix.** A procedure in SQL never has it, so the `DO` gets `2D000`.

**Test.** `test_a_procedure_in_sql_is_atomic` in `tests/cluster/test_statements_inside_others.py`.

**Cost.** None.
