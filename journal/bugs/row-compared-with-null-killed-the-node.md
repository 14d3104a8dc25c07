# Comparing a row with NULL killed the node

**Found by** the outside check of queries and built-in functions.

**How it showed.** `WHERE (a, b) IN (NULL)` or `(a, b) > $1` gave SIGSEGV. The retry of the client killed the next primary too.

**Cause.** `bind_function` coerced the row to the other side's type, which was still unknown. `try_coerce` told of its failure by a null pointer, and
the next step read through that. Fifteen other calls did not test its result either.

**Fix.** The side without a type takes the row's. `coerce` throws `42846`, and is what most callers use. `try_coerce` gives a `std::optional`, so its
result does not compile as an expression.

**Test.** `tests/differential/cases/rows_compared.sql`.

**Cost.** None.
