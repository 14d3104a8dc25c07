# DDL at `REPEATABLE READ` missed a newer namesake

**Found by** a check of [the fix for old names](own-ddl-met-old-names.md), which ran about 500 pairs of changes, under an old snapshot and one after the other. A view, default or column was bound for good to an object that a newer overload, or one earlier on the `search_path`, should have hidden. A function that was dropped and made again gave `42704`.

**Cause.** Names are looked up in the snapshot. Afterwards, only what they had found was compared with the newest catalog.

**Fix.** For each object that the statement relies on, the newest catalog may have no other bearer of its name than the snapshot has, in its schema or on the path. Otherwise it gives `40001`. A table that calls functions relies on them all, since a body may name any. Refusing all DDL after any change would be simpler, but a long migration might then never succeed.

**Test.** `MixedCatalogTest.ANameThatHasGainedAnotherMeaning`.

**Cost.** A retry, even if the statement had qualified the name.
