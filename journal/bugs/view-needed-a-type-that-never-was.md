# A view's `regtype[]` needed a type that never was

**Found by** the outside check of the fixes, before 0.4.0 was released. `'{99999999}'::regtype[]` in a view gave `42704`. With `'{16385}'`, later DDL at `REPEATABLE READ` failed with `40001` beside any other DDL.

**Cause.** The fix in [view-reread-object-names.md](view-reread-object-names.md) spared a number only in a single `regtype`. Each large element of an array counted as a type that the view needs.

**Fix.** An array with a number that is no type's stays as it is written.

**Test.** `tests/differential/test_regtype_arrays.py`.

**Cost.** An array of both such a number and a user's type is refused with `0A000`, since it could not follow a renaming. PostgreSQL accepts it.
