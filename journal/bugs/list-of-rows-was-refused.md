# A list of rows in `IN` was refused

**Found by** the second check of the fixes to SQL. `leg IN ('(1.005)', '(2)')` and a comparison of arrays of rows gave `0A000`. PostgreSQL and 0.5.0 answer.

**Cause.** The refusal to round a compared row assumed that PostgreSQL refuses every such string. In a list of several, or an array, it reads them in the row's type.

**Fix.** Those two are read as before.

**Test.** `ComparedRowTest.AListOrAnArrayTakesTheRowsTypeAsInPostgres`.

**Cost.** None.
