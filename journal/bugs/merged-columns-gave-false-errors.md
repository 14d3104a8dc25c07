# The merged column of a join gave false errors

**Found by** the outside check of queries and built-in functions, and an existing test of views once an inner join could show its right side.

**How it showed.** Grouping by the sides of `FULL JOIN ... USING` and showing the merged column, or the reverse, gave `42803`. A view with `*` stopped
working when a column was added to a table whose only column was in `USING`.

**Cause.** The merged column belongs to a hidden relation, of which grouping knew nothing. A view's `*` was spelled out only if it showed a table's
own column.

**Fix.** Grouping takes the column for the `coalesce` of its sides, and such a `*` is spelled out. If the merged column's name is then ambiguous, the
view is refused with `0A000` and not `42702`.

**Test.** `tests/differential/cases/grouping_keys.sql` and `ViewTest.GivesWhatItsQueryGaveWhateverIsRenamedOrAdded`.

**Cost.** None.
