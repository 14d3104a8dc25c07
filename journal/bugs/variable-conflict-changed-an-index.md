# `plpgsql.variable_conflict` changed an index's entries

**Found by** the check of [the fix that made it count](variable-conflict-was-ignored.md). A unique index took the same row twice, once under each value.

**Cause.** The index's function had an ambiguous name, and each writer's setting decided it.

**Fix.** For an index, only the function's own `SET` clause counts.

**Test.** `StoredCallTest.NoWriterChoosesWhatNamesMeanInAnIndex`.

**Cost.** Without that clause the name gives `42702`, as in 0.5.0.
