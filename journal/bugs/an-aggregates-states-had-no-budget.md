# The states of a user's aggregate had no budget

**Found by** the outside check of memory and growth.

**How it showed.** One `GROUP BY` grew a node by 939 MiB, with `query_memory` at 256 MiB.

**Cause.** Only built-in aggregates with `_agg` in their name were taken to grow with their rows.

**Fix.** A user's aggregate is treated like those: its rows are sorted, which can spill, and one group's state is kept and counted at a time.
Counting the states in the hash table would only have turned the query into an error.

**Test.** `test_an_aggregates_states_stay_within_query_memory`.

**Cost.** Such a query sorts where it used to hash.
