# `t.f` for `f(t)` gives `42703`

**Open.** Found by a comparison with PostgreSQL 18, which reads `t.f` and `(t).f` as a call if the row has no such field, and `n(t)` as a field if there is no such function.

**How it shows.** Tideline gives `42703` or `42883`. The manual does not promise the notation, but it does promise `0A000` for whatever is not supported.

**Fix.** None was tried, since it was found after the last fixes.

**Test.** `test_a_field_and_a_function_pass_for_each_other_or_are_refused`, which is expected to fail.

**Beside it,** `pg_typeof` of a row's field gives a domain's base type. So it does for any value of a domain, which is a [listed difference](../../docs/sql-types.md#known-differences-from-postgresql).
