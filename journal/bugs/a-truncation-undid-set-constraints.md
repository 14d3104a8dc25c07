# A subscription's truncation undid `SET CONSTRAINTS`

**Found by** reading. After `SET CONSTRAINTS ALL IMMEDIATE` in a subscription's session, a truncated table's triggers waited for the commit again.

**Cause.** To fire the table's deferred triggers first, the truncation made them immediate and then deferred.

**Fix.** It runs them without touching the choices.

**Test.** `ConstraintChoiceTest.OutlastsASubscriptionsTruncation`.

**Cost.** None.
