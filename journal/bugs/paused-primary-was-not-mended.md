# Under `pause`, a primary did not mend a damaged page

**Found by** a reading of the manual, which admitted it. The page stayed bad until `resume`, and a query that needed it from the disk ended the primary.

**Cause.** A node fetched pages only while another led, and `pause` forbids handing the role over unasked.

**Fix.** The primary writes the page anew while it serves, through the cache's usual writer. It takes it from its frame, or else from a standby that has replayed its whole log. The copy
must be of its own history, and no older than the page's note.

**Test.** `test_a_paused_shards_primary_mends_a_damaged_page_from_memory` under load, and `..._from_a_standby` with a pending edit. In both the background check finds it unaided.

**Cost.** None.

**Limits.** A page that is whole but differs from the standbys' is only reported, since writes may have built on it. A query or a merge of edits that meets the damage first still ended the primary, and under `pause` nobody takes over unasked. The next section mends that.

## When a query meets the page

The background check mended in place, but a page that a query had loaded made the primary resign, and under `pause` nobody then led.

**Fix.** A torn frame can be replaced like an empty one, since nobody can change it either. Under `pause` the leader leaves damaged pages out of the instance's failure, and a task fetches them.
It keeps trying while no standby answers, as `pause` is for work on the network. If the promotion itself needs the page, the node mends it and stands again.

**Considered.** Fetching inside `pin()` would spare the one statement its `XX001`, but every session that needs the page would wait for the network, in a call that no cancel reaches.
Letting the others elect in spite of `pause` would break what `pause` promises.

**Test.** `test_a_paused_shards_primary_mends_a_damaged_page_that_it_meets`.

## When its replay meets the page

Replay reads pages once its edits overflow their memory. It ended at the first damaged one, so the node became `unusable`, and the shard waited for `resume`.

**Fix.** The replay of a node that leads under `pause` goes on to the log's end, as it does past a page that a crash tore. Checkpoints fail meanwhile, which does not hold it back. The page is then fetched, before the promotion.

**Considered.** Fetching it at once. But the standby's copy may be ahead of the replay, and then proves nothing about the edits in between.

**Test.** `test_a_paused_shards_primary_mends_a_damaged_page_that_its_replay_meets`.
