# `WHEN OTHERS` missed errors that PostgreSQL catches

**Found by** the check of the fixes to SQL. A safe cast failed on `{{1},2}`, and a safe match on `\q`.

**Cause.** No handler may catch a refusal. Parsers refused at the first sign of an unsupported form, before they knew that it was valid. Five errors that PostgreSQL also gives were marked as refusals.

**Fix.** Arrays are read to their end first. Patterns, intervals, dates, `cidr` and JSON paths tell bad input from PostgreSQL's further forms. The five are ordinary errors.

**Test.** `tests/differential/cases/false_refusals.sql`.

**Cost.** None. Input that is both unsupported and wrong further on, other than an array, is still a refusal.
