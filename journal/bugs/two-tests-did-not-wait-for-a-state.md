# Two tests did not wait for a state

**Found by** a second reading of the new tests. Neither had failed.

**The tests of subscriptions** took any error for a subscription's outcome. One that is enabled again may find its slot still held by the sender of its last stream, and then tries again.
Pausing that sender for three seconds showed the error. Their helper `outcome` now waits past this one error.

**The test of the guards for the last release's nodes** killed n3 as soon as n2's resync had ended. If n2 had left the sync set meanwhile, it might not be back yet. The test now waits for that.

Neither is a bug of the product.
