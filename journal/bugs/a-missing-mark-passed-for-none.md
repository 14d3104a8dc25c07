# A single node whose marks were gone led on an older folder

**Found by** reading, before 0.6.0 was released, and then shown on a real node.

**How it showed.** A node crashed with a payment that was not archived. Its files went back to a snapshot, and its folder of marks was empty, as in a new container. It led without the payment.

**Cause.** A missing [mark](single-node-led-on-an-older-folder.md) passed for one that was never made, unless the data folder had moved too.

**Fix.** Before it saves a write alone, a primary sets `marked` in the shard record. After a crash it then leads only with a mark of that timeline, or on an operator's word.

| Not chosen | Why |
|---|---|
| Always demand a mark after a crash | 0.5.0 left none on disk, and a node can crash before it makes one |
| `marked` in the swap that records the timeline | The mark comes later, so a crash in between would look like its loss |

**Tests.** `test_a_crashed_single_node_does_not_lead_without_its_marks` and `test_an_operators_word_replaces_a_lost_mark_once_and_costs_no_leap`.
Two older tests removed a mark after a crash, and expected the node to lead. One now gives the operator's word, and the other stops the node cleanly.

**Cost.** One more swap when a primary begins to save alone. A container that keeps its marks on no volume waits after each crash.
