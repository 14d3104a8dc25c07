# A query of nested `ROW((c).*)` could not be stopped

**Found by** the outside check of memory and growth.

**How it showed.** A query of 130 bytes ignored timeouts and `pg_terminate_backend`, and kept its node from rejoining after a switchover.

**Cause.** The fields of `(c).*` share their operand, and every walk of the expression meets it once for each. Seven levels of 40 fields make 40^7 visits.

**Fix.** The fields of one star may have 1,000,000 terms together; more give `54001`. The terms also count as the plan's memory, which bounds a statement's sum.
A check for a cancel in each walk would have needed a session in code that has none.

**Test.** `GrowingWorkTest.NestedStarsAreRefusedBeforeTheyMultiply`.

**Cost.** A type of 40 fields nests three deep in this way, and no more.
