# A stray copy of a single node elected itself

**Found by** the outside check of elections, on 0.3.0: while the real node restarted, its copy took writes without 100 saved payments.

**Cause.** A refused connection to its own address let a single node stand, as it must behind address translation, and the copy forgot that it had met the real one.

**Fix.** It remembers that. No log that ends before the primary's recorded stop leads. A single node also looks at the archive first.

**Test.** `test_a_copy_of_a_single_node_does_not_lead_while_that_restarts`, `Election.ALogThatEndsBeforeThePrimarysCleanStopIsAnOlderCopy`.

**Cost.** None.

**Later.** A copy that never met the real node still led, after that had crashed with writes that were not archived. It now waits if its folder is another than the node's, and it does not find itself at the node's address
(`test_a_copy_of_a_crashed_single_node_does_not_lead_at_another_address`). The cost falls on a single node behind address translation that has moved without `backup claim`: after a crash it needs a forced failover.

**What remains.** A copy at the node's own address, or on a clone of its whole machine. The first is the same as a crashed node whose disk was moved to a spare machine, or whose container was made anew, and those must start by themselves.
A position in the machine's memory has since [closed that, but for a reboot](../copies-of-a-primary.md).
