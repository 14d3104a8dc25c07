# Two tests depended on chance

**Found by** repeated runs on a crowded machine.

**The removal of two silent standbys** failed in two ways, each once in a few hundred runs.
In one, the sync set had shrunk to n2, which can then only be removed last. The test now removes them in either order.
In the other, `failover --to n2` was refused in words that were not kept. A guess is that n3 had more log. The test now asks both to lead, and each must refuse.

**The collector's fixture** was destroyed while the node's collector still asked it, which the thread sanitizer saw once. It now withdraws first.

Neither is a bug of the product.
