# A row without a type was rounded before a comparison

**Found by** the check of the fixes to SQL. `leg = '(1.005)'` matched 1.01.

**Cause.** The string took the column's type, whose input rounds.

**Fix.** In a comparison, a string or a parameter that would be rounded gives `0A000`. PostgreSQL gives that for all of them; exact ones keep working, as in 0.5.0.

**Test.** `ComparedRowTest.*`.

**Cost.** Such a query no longer runs by its shape.
