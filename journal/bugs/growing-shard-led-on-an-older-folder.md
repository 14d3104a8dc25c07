# While its first standby joined, a node led on an older folder on another machine

**Found by** the test of the fixes to storage, before 0.6.0 was released.

**How it showed.** A second member was added to a single node, and did not come up. The node saved a payment and crashed. An older copy of its folder then led on a machine without its mark, and lacked the payment.

**Cause.** [The check for a move](single-node-led-on-an-older-folder.md) counted members. The check of the mark asked whether the node saves alone.

**Fix.** Both ask that.

**Test.** `test_nor_does_one_that_saved_alone_while_a_member_joined`.

**Cost.** Such a node also needs `failover --accept-data-loss` after a crash and a move.
