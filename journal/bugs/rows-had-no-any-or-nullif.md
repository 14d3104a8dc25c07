# ANY and NULLIF said that rows have no equality

**Found by** the new generator of rows, NULLs and untyped operands, after a lead of the outside check of queries.

**How it showed.** `leg = ANY ('{}')` and `nullif(leg, NULL)` gave `42883`, and a NULL row beside one of another shape `42846`.

**Cause.** Both looked for the operator among the built-in functions, where those of rows are not.

**Fix.** They bind a comparison of rows as `=` does.

**Test.** `tests/differential/test_untyped_operands.py`.

**Cost.** None.
