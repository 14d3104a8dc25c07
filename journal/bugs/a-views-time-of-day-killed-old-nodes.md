# A time of day in a view killed the nodes of 0.4.0

**Found by** the outside check of operations. In a mixed shard, each old node that read a view with `at::time > '17:00'` aborted.

**Cause.** Only the types of a view's columns waited for the upgrade. Its record also holds the type of each constant that depends on settings.

**Fix.** Those wait too, with `55000`.

**Test.** `ReleaseGateTest.HoldsAViewWithAConstantOfANewType`.

**Cost.** None.
