# A set-returning function ran once for each column

**Found by** the outside check of clients. `SELECT (transfer(1, 2, 100)).*` posted the payment three times, and a returned row mixed the columns of three calls. PostgreSQL runs it once.

**Cause.** The star makes a copy of the call for each field, and each copy got a set of its own.

**Fix.** PostgreSQL's rule: once any set-returning call is less than a whole target, all equal calls of that select list are one. `SELECT f(), f()` still runs twice.
There `(f()).*` does run once for each column if the function returns no set, or an argument has a subquery, so here it does too. The first version of the fix merged the latter, and the test showed the difference.

**Test.** `tests/differential/cases/repeated_set_calls.sql`.

**Cost.** None.

**The fix was not whole.** Its check found that the shared plan of a text with other literals had a parameter for each, and so two calls again. Such a shape is now refused: `ShapeTest.TheSameSetReturningCallRunsOnce`.
