# A copy of a shard could take over the second repository

**Found by** the outside check of the operator's tools.

**How it showed.** `backup claim` on a copy with its own `repo` claimed the original's second. A copy with the same settings made the second restore its state, with no conflict.

**Cause.** The command lacked the nodes' check that the two repositories go together. The second's pulses did not ask whether all nodes had moved.

**Fix.** Both now do.

**Test.** `test_the_second_goes_with_another_first_only_on_an_operators_word` and `test_the_second_too_doubts_a_shard_whose_nodes_have_all_moved`.

**Cost.** None.
