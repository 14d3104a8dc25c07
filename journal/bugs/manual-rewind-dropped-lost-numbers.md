# `rewind` of a stopped node dropped the numbers of its lost log

**Found by** the test of the fixes to storage, before 0.6.0 was released.

**How it showed.** After an accepted loss, a lost node was rewound before its start. A sequence that had reached five billion in its log stayed at ten million.

**Cause.** Only a running node [read those numbers](accepted-loss-repeated-numbers.md) before it cut its log. And only a standby passed them on, so a node that won an election first kept them unused.

**Fix.** The command keeps them too, and a new primary passes its own before it lets clients in.

**Test.** `test_a_rewind_of_a_stopped_node_keeps_those_numbers`.

**Cost.** None. A primary forgets them once the move is on its own disk, since it may have no standby yet. If a failover discards that move before a standby has it, only the leap is left.
