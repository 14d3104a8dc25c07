# One CREATE TABLE stalled every node

**Found by** the outside check of limits, on 0.3.0. A check with 300 terms `md5(repeat('x', 16000000))` held up all statements and logins for 8 s on every node, and again at each start.

**Cause.** Loading the catalog folded every stored expression, under the lock that all sessions need, with no cancel and no memory account. Its guard looked at one call at a time.

**Fix.** Loading calls no function. `fold_literals` only gathers arrays, compares constants and casts between numbers, which takes time in step with the text.
The planner folds an index's expression in the session that wants to match it.

**Test.** `StoredExpressionTest.LoadingCallsNoFunctionAndMakesNoLargeValue`.

**Cost.** A constant call in a check, a default or an index is evaluated for each row.
