# A parameter without a type did not take its domain

**Found by** the outside check of [the fix for declared domains](domain-parameter-was-not-rounded.md).

**How it showed.** With no type from the driver, `$1::code` cut `'abcd'` to a domain over `varchar(3)`, where PostgreSQL gives `22001`. The same cause, found on the way: `'1'` went into a column
of a domain over `interval hour` as one second, and so as zero; and a second use of `$1` in an upsert saw the amount before it was rounded.

**Cause.** Inference gave a parameter the base type. Its argument was then read without the modifier, and met the domain only in a cast.

**Fix.** A parameter without a type takes the domain that it is first cast or assigned to (`ExprBinder::infer_domain`), and is then read and checked as a declared one is. Literals that shared
statements turn into parameters are left out: PostgreSQL does cut `'abcd'::code`. Arguments are now checked by the newest constraints, as rows are, or an old snapshot would have
refused what it took before. If the domain has been dropped, the statement gets the `0A000` on which drivers prepare again; PostgreSQL fails with `XX000`.

**Test.** `tests/differential/test_domain_parameters.py`.

**Cost.** Such an argument is checked twice. As in PostgreSQL, a statement keeps its domain when the column is given another type. Describe still names the base type, so a driver that sends
that back as the declared type gets the cast.
The fix brought [a wrong value for a parameter that is used twice](shared-parameter-was-rounded.md).
