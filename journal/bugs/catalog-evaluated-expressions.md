# One CREATE TABLE stalled every node

**Found by** the outside check of limits, on 0.3.0. A check with 300 terms `md5(repeat('x', 16000000))` held up all statements and logins for 8 s on every node, and again at each start.

**Cause.** Loading the catalog folded every stored expression, under the lock that all sessions need, with no cancel and no memory account. Its guard looked at one call at a time.

**Fix.** Loading calls no function. `fold_literals` only gathers arrays, compares constants and casts between numbers, which takes time in step with the text.
The planner folds an index's expression in the session that wants to match it.

That was not enough. `1e131071` is stored written out, so 1,500 of them made a record of 200 MB, and a login timed out behind its loading. The expressions of one table or domain
may now have 1 MiB of text. Loading still takes time in step with the whole catalog, which a role that may create tables can make large.

**Test.** `StoredExpressionTest.LoadingCallsNoFunctionAndMakesNoLargeValue` and `ShortLiteralsDoNotMakeAHugeDefinition`.

**Cost.** That limit. A constant call in a check, a default or an index is evaluated for each row.
