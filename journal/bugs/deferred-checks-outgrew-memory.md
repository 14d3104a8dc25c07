# Deferred checks outgrew memory at the commit

**Found by** the outside check of clients. A transaction loaded 200,000 rows and updated them, under a deferred key and a deferred trigger. Its commit gave `53200` at 64 MiB.

**Cause.** A child is checked in the turn of its last write, and a map of all updated rows told which that is.

**Fix.** Every check runs, and the map is built only when one fails, to see whether a later one stands in for it.

**Test.** `test_deferred_checks_of_updated_rows_keep_no_memory`.

**Cost.** Such a row is checked twice. If a deferred trigger adds its parent between the two, the map is still built.
