# Renaming a type changed what a view read

**Found by** the outside check of SQL on 0.4.0. A view had `(price * quantity)::amount` without an alias, so the column took the domain's name. After
`ALTER DOMAIN amount RENAME`, a condition on `amount` silently bound to an outer table's column, other views failed for good, and the dump renamed the column.

**Cause.** The stored text has a gap for the type, which is filled with today's name, and the column's name was derived from that at each read.

**Fix.** `CREATE VIEW` gives such an item its name as an alias. A cast in `FROM` without an alias is refused. Views of 0.3.0 lack the alias, so renaming their type is refused until they are defined again.

**Test.** The last cases of `tests/differential/cases/views.sql`, and `StoredExpressionTest.ATypeKeepsItsNameWhileAnOlderViewTakesIt`.

**Cost.** Those two refusals.
