# Idle plans each kept a whole catalog

**Found by** the outside check of limits, on 0.3.0: 2,000 tables, a driver's statement cache and regular `TRUNCATE`s took 2.4 GiB outside `query_memory`.

**Cause.** Each DDL statement makes a new catalog, and a plan owned the one that it was made from until its statement ran again.

**Fix.** An idle plan only refers to its catalog, and is dropped if that has gone by the time it is borrowed. One that was made with newer rights than its snapshot's is not kept.
An idle session still keeps the catalog that it last used, so that is bounded by the connections and not by their statements.

**Test.** `tests/cluster/test_idle_plans.py`.

**Cost.** Two atomic operations on a shared count for each statement.
