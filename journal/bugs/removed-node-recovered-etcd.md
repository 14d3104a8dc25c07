# A removed node that recovered etcd wrote itself into the record

**Found by** the fixer of storage, as simulation seed 7011, where `recover-etcd` said "retry" for ever.

**Cause.** The simulation asked only members, where the command asks whoever has the newest copy of the record. That can be a removed node that still runs.
It counted its own log among the members', and so named itself as a holder of saved writes, for whom the next election waited without end.

**Fix.** Only members' logs count, and the simulation asks a removed node if its copy is newer than every member's.

**Test.** `test_a_removed_node_that_recovers_etcd_takes_no_part_in_the_new_record`.

**Cost.** None.
