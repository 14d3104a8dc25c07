# The election after a failed forced failover left archived writes out

**Found by** writing a test for a known issue that had been seen once: a forced failover exited with 1, and its node led all the same.

**How it showed.** A single node was back on an older folder, and the archive had two later payments. `failover --accept-data-loss` promises to keep those. It met a missing chunk, or the node crashed after its claim. An ordinary election followed, and the node led without them.
The first sighting was the same: a copy of the shard had expired the log in between.

**Cause.** The claim records that a loss is accepted, and later elections then ask the archive nothing. Only the command's own election knew that it must first fetch from there.

**Fix.** The claim also says `awaits_archive`, as `recover-etcd` does. So every election fetches that log, until one has recorded its timeline. If some is gone for good, the error says so, and only `--without-repository` gives up the rest. While the record says `awaits_archive`, a forced failover counts as one that may lose writes, or it would have ignored that flag.

That first left the second command refused in about half of the runs, as "already campaigning": the elections that need the archive keep beginning by themselves. A command that gives up a repository now ends such an election, and tries again if one overtakes it.

**Test.** `test_the_election_after_a_forced_failover_that_crashed_takes_the_archive`, `test_a_forced_failover_that_could_not_read_the_archive_does_not_give_it_up` and `test_a_single_node_goes_on_after_its_copy_has_expired_the_log_between_them`.

**Cost.** If the archive has a gap, the shard waits for a second command.
