# One slow probe began a scan of the whole table

**Found by** `PlannerTest.TakesThePathThatReadsLeast`, which failed once at a load of over 100, and then passed 124 times.

**How it showed.** A join of two keys had also run its sequential scan.

**Cause.** A `Lookup` builds its hash table once its probes have taken a millisecond, by the clock. One wait for a processor was enough. No answer was wrong.

**Fix.** It builds nothing during its first eight probes.

**Test.** `PlannerTest.AFewSlowProbesStartNoScan`, whose probes sleep.

**Cost.** A join whose probes are each very slow makes up to seven more before it turns to its hash table.
