# A refusal hid the cast `timestamptz(x)`

**Found by** reading, during [the fix for `timestamptz(x, 3)`](a-type-called-with-a-precision.md), and then repeated beside 0.5.0 and PostgreSQL 18. No release has it.

**How it showed.** `timestamptz(date '2020-01-01')` and `pg_catalog.timestamp(x)` gave `42883`. Both work in 0.5.0.

**Cause.** A name is taken for a cast only if no built-in function has it. To give `0A000` for `timestamptz(date, time)`, that form had been entered in the table of functions.

**Fix.** The entry is gone, and the call is refused by its name and its number of arguments. No other refusal in that table has a type's name.

**Test.** `RefusalTest.ATypeCalledWithOneArgumentIsStillACast`.
