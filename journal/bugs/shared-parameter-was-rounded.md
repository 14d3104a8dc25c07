# An untyped parameter took one column's rounding into another

**Found by** the tester of [the fix that infers domains](inferred-domain-was-ignored.md), which brought the case with domains. The others came from a generated comparison with PostgreSQL 18.

**How it showed.** `VALUES ($1, $1)` stored 1.24 for 1.239 in a plain `numeric` that followed a domain with two decimals. `SET booked = $1 RETURNING $1 - booked` gave 0.
0.3.0 had the same with plain types: a `timestamp` after a `date` lost its time.

**Cause.** Each value was assigned as soon as it was bound, so the first column settled the type for all. `SET` was bound before `RETURNING`. A domain and its base type passed for one.

**Fix.** PostgreSQL's order: a whole row or `SET` list is bound and then assigned, and an `UPDATE` begins with `RETURNING`. Uses that disagree in type or domain get `42P08`.

**Tried.** Taking the inference of domains out ends the first case, but then upserts that PostgreSQL accepts store other values than there.

**Test.** `tests/differential/test_shared_parameters.py`. Of 30,000 generated statements over 27 column types, PostgreSQL accepted about 13,600. All of those had its parameter types and stored its values;
three with two bad arguments reported the other one. In 0.3.0 about 1,000 differed.

**Cost.** Some statements that 0.3.0 took and PostgreSQL refuses are now refused, even harmless ones, such as one parameter for an `int` and a `bigint`.
