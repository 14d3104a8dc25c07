# DDL at `REPEATABLE READ` met the names of its snapshot

**Found by** the second outside check of clients. A new table was hidden by a dropped namesake. Defaults and columns were bound to functions and types that had been renamed away. `LIKE` copied old columns, and a generated column was filled by a replaced function.

**Cause.** The test of the mixed catalog asked only whether each oid exists.

**Fix.** It also wants unique names, unchanged names for what the statement relies on, and no dropped index beside a changed function or type. `LIKE` compares its model. A table whose expressions call functions is not changed if any function has been replaced. Otherwise the statement gives `40001`.

**Test.** `MixedCatalogTest.ANameThatHasPassedToAnother`.

**Cost.** A retry.
