# A switchover's successor gave way 0.3 s after it took over

**Found by** the torture run: seed 27200, as `wrong successor`, on a crowded machine. Nothing was lost.

**Cause.** A node's chart of delays runs on across a change of role. So a new primary was judged at once, by what it had met as a standby, and undid the operator's choice before it had led at all.

**Fix.** A primary gives way only after it has led for three timeouts, or for one if it hangs. By then its chart holds nothing older.

**Test.** `test_the_successor_that_an_operator_names_leads_a_while_before_it_gives_way`. The checker is unchanged.

**Cost.** A node that limps when it is elected keeps the role for up to three seconds longer.
