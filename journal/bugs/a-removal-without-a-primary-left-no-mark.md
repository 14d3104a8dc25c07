# A removal without a primary left no mark

**Found by** reading [the marks for changes of members](a-second-member-hid-an-older-folder.md), and then shown on real nodes, before 0.6.0 was released.

**How it showed.** The survivor of a pair waited for the other node, and `node remove` ended that wait. It saved a payment alone. Its folder and etcd went back, the removed node returned, and the two elected without the payment. The repository was away.

**Cause.** Only a primary that made a change of members stored its mark.

**Fix.** A new primary also stores it if its record shows a removal that nobody has confirmed. It does that before it saves a write.

**Sibling,** by reading. A primary that removed its last standby began to save alone a moment before it stored the mark. It now stores that first.

**Test.** `test_the_next_primarys_machine_shows_a_removal_that_had_no_primary`.

**Cost.** Two synced files in the first election after such a removal.
