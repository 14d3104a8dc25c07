# `t.f` for `f(t)` gave `42703`

**Found by** a comparison with PostgreSQL 18, which reads `t.f` and `(t).f` as a call if the row has no such field, and `n(t)` as a field if there is no such function.

**How it showed.** Tideline gave `42703` or `42883`. The manual does not promise the notation, but it does promise `0A000` for whatever is not supported.

**Cause.** A missing field was never sought among the functions, nor a missing function among the fields.

**Fix.** Before either error, `field_notation.cpp` asks whether the other reading would work, and gives `0A000` if so. It matches the argument's type, so a mistyped `t.length` is still `42703`. The notation itself would be a new feature.

**Test.** `RefusalTest.AFunctionAsAFieldAndAFieldAsAFunctionAreUnsupported`.

**Beside it,** `pg_typeof` of a row's field gives a domain's base type. So it does for any value of a domain, which is a [listed difference](../../tests/differential/README.md#known-differences).
