# `to_date` differed from PostgreSQL at its limits

**Found by** `test_patterns_and_paths`, within seeds 50000 to 50002 and 51021 to 51023. With both a date and a zone out of range it gave `22008`, where PostgreSQL gives `22009`. Beside a Julian day, it passed over a century of 45 million.

**Cause.** It tested the date before the zone, and never tested a year that a Julian day replaces.

**Fix.** It tests the year, the zone and the date, in that order.

**Test.** The last two lines of `tests/differential/cases/text_and_time_functions.sql`.

**Cost.** None.
