# `WHEN OTHERS` caught the engine's own refusal

**Found by** the outside check of functions and triggers. An index on the usual safe cast held NULL for every row, and admitted duplicates. `ALTER COLUMN ... USING` such a function erased the column. A raised `57P01` closed the connection.

**Cause.** Errors were judged by their SQLSTATE alone. The `0A000` that should have refused the index or the write was thrown inside the body, where the handler took it for bad input.

**Fix.** `SqlError` has an origin. No handler catches a refusal, and any may catch what a routine has raised. In an index a handler catches only what follows from the row, so an entry does not vary with rights or memory.
A writer beside a concurrent build took the refusal of its settings for "this row has no entry". Now the function runs under the default settings first, and only an error there means that.

**Test.** `CaughtErrorTest.*`.

**Cost.** A statement whose handler hid a refusal now fails. So do writes to a table that already has such an index, until it is dropped.

**Rejected.** Making every `0A000` uncatchable. PostgreSQL gives that state for `'NaN'::numeric::int`, which a safe cast must catch.
