# A deferred check had an outdated `lock_timeout`

**Found by** the second outside check of clients. At a routine's commit it ignored a `SET`, or heeded one that a handler had undone.

**Cause.** The setting was heeded only before statements.

**Fix.** It is also heeded before the commit, and at the end of a `DO`.

**Test.** `MixedCatalogTest.ADeferredCheckHeedsTheNewestLockTimeout`.

**Cost.** None.
