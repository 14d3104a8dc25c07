# The election after a failed forced failover left archived writes out

**Found by** writing a test for a known issue that had been seen once: a forced failover exited with 1, and its node led all the same.

**How it showed.** A single node was back on an older folder, and the archive had two later payments. `failover --accept-data-loss` promises to keep those. It met a missing chunk, or the node crashed after its claim. An ordinary election followed, and the node led without them.
The first sighting was the same: a copy of the shard had expired the log in between.

**Cause.** The claim records that a loss is accepted, and later elections then ask the archive nothing. Only the command's own election knew that it must first fetch from there.

**Fix.** The claim also says `awaits_archive`, as `recover-etcd` does. So every election fetches that log, until one has recorded its timeline. If some is gone for good, the error says so, and only `--without-repository` gives up the rest. While the record says `awaits_archive`, a forced failover counts as one that may lose writes, or it would have ignored that flag.

That first left the second command refused in about half of the runs, as "already campaigning": the elections that need the archive keep beginning by themselves. A command that gives up a repository now ends such an election, and tries again if one overtakes it.

**Test.** `test_the_election_after_a_forced_failover_that_crashed_takes_the_archive`, `test_a_forced_failover_that_could_not_read_the_archive_does_not_give_it_up` and `test_a_single_node_goes_on_after_its_copy_has_expired_the_log_between_them`.

**Cost.** If the archive has a gap, the shard waits for a second command.

## A folder that went back after the claim

**Found by** reading that fix, and then shown. The claim said `awaits_archive` only if the archive was ahead at that moment. A single node had all of the archive, crashed after its forced claim, and started on an older folder.
It led without an archived payment, since the claim excuses every check of the folder.

**Fix.** The forced claim of a node that saves alone says so whenever the archive has log. `test_a_forced_failover_that_crashed_excuses_no_folder_that_lacks_archived_writes` failed without that.

**Not chosen.** The same in larger shards. An ordinary election there still needs a pair that saved the writes, so both of its disks would have to be older. It would wait for the repository after every forced failover that came to nothing.

**Cost.** A single node whose forced failover failed needs the repository for its next election.
