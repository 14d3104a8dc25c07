# `rewind` of a stopped node dropped the numbers of its lost log

**Found by** the test of the fixes to storage, before 0.6.0 was released.

**How it showed.** After an accepted loss, a lost node was rewound before its start. A sequence that had reached five billion in its log stayed at ten million.

**Cause.** Only a running node [read those numbers](accepted-loss-repeated-numbers.md) before it cut its log. And only a standby passed them on, so a node that won an election first kept them unused.

**Fix.** The command keeps them too, and a new primary passes its own before it lets clients in.

**Test.** `test_a_rewind_of_a_stopped_node_keeps_those_numbers`.

**Cost.** None. In 0.6.0 a primary forgot them once the move was on its own disk, so a failover could discard the move and leave only the leap. It now keeps them until the move is saved. `Sequences.PassTheNumbersOfLostLogThoughAFailoverUndoesTheMove` shows that.
