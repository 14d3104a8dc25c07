# A snapshot that had outlived a tree got `42704`

**Found by** the outside check of tables, on a stalled standby. Clients do not retry that.

**Cause.** The planner's counts reported the missing tree as it was.

**Fix.** They report a snapshot that is too old, which is `40001`.

**Test.** `tests/cluster/test_dropped_partition_on_standby.py`.

**Cost.** None.
