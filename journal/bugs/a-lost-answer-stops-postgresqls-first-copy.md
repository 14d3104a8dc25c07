# A lost answer stops PostgreSQL's first copy

**Found by** `test_three_clients_follow_payments_through_failovers`, which failed 3 times in about 20 on a crowded machine.

**How it showed.** The PostgreSQL 18 subscriber's table stayed in state `f`, and its worker logged "replication slot ... does not exist" again and again. The shard lost nothing.

**Cause.** At the end of a table's first copy, PostgreSQL drops that table's slot. The primary was killed after it had saved the drop, and before it answered.
The subscriber had not committed the table's new state by then, so it went back to streaming from the slot.

**Not fixed.** Any publisher can lose that answer. Answering before the drop is saved would let a slot return whose drop was confirmed, and would not help where the network loses the answer.
Keeping a dropped slot in secret would hold log for nobody. `test_a_first_copy_ends_though_its_last_answer_is_lost` shows the bug, with no failover, and also between two servers of PostgreSQL 18.

**The test that found it** now waits until the table is ready before it kills the primary. It used to wait only for the table's first rows.
