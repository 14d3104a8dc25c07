# A stray copy of a single node elected itself

**Found by** the outside check of elections, on 0.3.0: while the real node restarted, its copy took writes without 100 saved payments.

**Cause.** A refused connection to its own address let a single node stand, as it must behind address translation, and the copy forgot that it had met the real one.

**Fix.** It remembers that. No log that ends before the primary's recorded stop leads. A single node also looks at the archive first.

**Test.** `test_a_copy_of_a_single_node_does_not_lead_while_that_restarts`, `Election.ALogThatEndsBeforeThePrimarysCleanStopIsAnOlderCopy`.

**Cost.** None.

**What remains.** A copy that never meets the real node, after that has crashed, and while the archive shows nothing later, is the same as the node on an older disk. `test_a_copy_of_a_crashed_single_node_does_not_lead` shows it.
