# An overload got past its guard by being replaced

**Found by** the second check of the fixes to SQL. After `CREATE OR REPLACE` had added a default, the definition of a view called the overload in place of its polymorphic function.

**Cause.** The guard looked only at functions whose name or schema was new.

**Fix.** It also looks at those whose defaults or `VARIADIC` have changed.

**Test.** `StoredCallTest.NorOneThatComesToFitWhenItIsReplaced`.

**Cost.** None.
