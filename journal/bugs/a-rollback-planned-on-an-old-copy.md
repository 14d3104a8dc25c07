# A rollback sought its target in an old copy of the repository

**Found by** the outside check of the operator's tools.

**How it showed.** The command's machine had a stale mount, or settings that named a place that the shard had left. A restore point's name had been used twice, and the copy knew only the first use.
`rollback --to-name` exited 0 at that earlier point, and so gave up saved payments from before the operator's target. `salvage` took its rows from the same point, and `log` left out the later commits. `restore` refused the same copy.

**Cause.** Opening a repository and asking whether it is an old copy were two calls, and these three commands made only the first.

**Fix.** One call, `RepoChoice::open_current()`, does both. `backup list` and the reports still show whatever is there. A rollback to a restored folder takes its target from that folder, and already refuses an archive that ends early.

The refusal first advised `--repo`, which `rollback` and `salvage` do not take. It now names `backup init` first.

**Test.** `test_no_target_is_sought_in_an_old_copy`, which failed without the fix.

**A gap in that fix.** That test then failed once in about 350 runs. Its node had stopped before it noted where its repository is, and for half a second after its next start it could not say which count was that repository's.
A stall was the first guess, but the node's log showed none. A node with one repository now needs no note for that: see `test_a_node_that_has_yet_to_note_its_repository_knows_an_old_copy`.
With two repositories that half second is left, at the first start after an upgrade, and only if no other node answers.

**When no node answers.** A node's folder gave no count for an address that it did not know, where its status gave that of the first repository. Both now do (`test_log_knows_a_place_that_a_stopped_shard_has_left`), which also covers that half second on a node's machine.
With neither a node nor its folder, an operator's file is believed only if the place has the timeline that etcd names. Otherwise the command asks for `--repo` (`test_an_operators_settings_need_a_node_or_etcd_to_vouch_for_the_place`). A node's own file is believed, since a node whose disk is lost is restored with it.

**The other repository.** A restore that could not read it only warned, so one that was slow for 15 s passed for absent. It now refuses without `--without-other-repository`. It also compared the two repositories' timelines by number,
and took a failed search for a restore point's namesakes for none. Those two were found by reading, and have no test.

**Cost.** Each of these commands asks the nodes once more.
