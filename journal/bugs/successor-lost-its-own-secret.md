# `node replace` overwrote the old node's own secret with the shard's

**Found by** the tester of the operator's tools: the successor refused the old node's monitor token.

**Cause.** A node's own secret has the same file name as the shard's, and those were copied last.

**Fix.** A file that the node's own settings name is kept.

**Test.** `test_a_successor_keeps_a_secret_of_the_old_nodes_own`.

**Cost.** None.
