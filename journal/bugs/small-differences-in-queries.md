# Eleven small differences from PostgreSQL in queries

**Found by** the outside check of queries and built-in functions.

**How it showed.** Each by one statement of `tests/differential/cases/query_corners.sql`, or as a false error where `0A000` is promised.

**Cause.** `VALUES` did not expand `a.*`. An inner join's `USING` always showed its left side. A chain of `UNION` kept only its last conversion. A
sliding `sum` kept an old scale. `RANGE` over a `time` counted days. The lexer read `E'\v'` as `v`. A field of `ROW(...)` lost its collation, and did
not count as grouped. A column definition list did not round. `SET (a, b) = ROW(t.*)` and some overloads for bits gave errors that blamed the user.

**Fix.** Each follows PostgreSQL now, but for the last two, which give `0A000`.

**Test.** That file, and `RefusalTest`.

**Cost.** None.
