# The forced failover of a copy claims the repository of a silent original

**Found by** reading. A test has since shown it, with an original that is stopped.

**How it shows.** A copy of a shard's whole disks lacks some of the repository's log, and gets `failover --accept-data-loss --without-repository`. The original neither archives nor leaves a pulse. After three pulses' time the copy claims the repository.
Nothing of the original's is removed, since [the copy has booted](copy-of-whole-disks-expired-backups.md): the test restores its backup with `--timeline` after the copy's expiry.

**Cause.** [A forced failover claims](one-missed-pulse.md) once the old primary has fallen silent, and such a copy [has not moved](copy-passed-for-a-stopped-original.md).

**No node can tell.** Take two runs. In one, the shard's machines lose power, and only older disks return. In the other, those disks are a copy, and the original is off, or idle and cut off from the repository. An original that writes nothing leaves no trace in either.
The manual promises that archiving goes on after the first. So it goes on after the second.

**A failed attempt.** A primary whose machines had all booted was made to claim nothing, like one that has moved. The test below then passed. But a real shard, forced to fail over after a power cut, archived none of its new payments, where it had done so within seconds.
That leaves saved writes without a copy in the repository just after a disaster, to guard against a claim that removes nothing. So the change was taken back.

**Fix.** The attempt was too wide. A forced failover fetches what the archive has, so after a power cut its claim gives up no archived log. Only a claim that would, on machines that have all booted, now waits for `backup claim`.
That takes `--without-repository` with a repository that then returns, or an old primary that went on archiving. A flag in the record was not chosen: it would have been one more field, and would also hold up a shard that cannot be a copy.

**What is left.** A copy that does read the repository takes all the original's archived log, and so passes for its successor, as the copy of an idle shard does. The original's backups stay pinned.

**Tests.** `test_a_forced_failover_of_a_copy_claims_nothing`, and `test_a_shard_that_only_looks_like_such_a_copy_archives_once_it_is_claimed`.

**A second reading.** The two runs are alike while the original writes nothing. Both must have lost the log that only the repository has, since the command gives that up.
