# What could not be read counted as absent

**Found by** reading. Each takes a second fault to cost anything.

## A damaged pulse

With the newest log lost from the repository and the last pulse damaged, `restore` took the shorter log for all of it, and `verify` passed.

**Fix.** Both now name the pulse, and `restore` gives the `--to-lsn` for what is there. A predecessor's pulse does not count once the archive has gone past its timeline.
`backup claim` dismisses a copy whose pulse is damaged.

**Considered.** Failing every read of the pulses. But only a running primary replaces its pulse, so a dead one's would stop its successor's archive, or a single node's start, for good.
Those readers already allow for a missing pulse: see [expiry](expiry-without-a-pulse.md) and [claims](one-missed-pulse.md).

**Elections** at first still went by the intact pulses. A single node on an older disk then led without a payment, if the repository had lost that log too.
Now such a repository can show that the nodes are behind, but is no witness that they are current. A single node that has crashed names the pulse, and waits for `failover --accept-data-loss`.

Treating the repository as away would be simpler, but would hide the log that it does hold from an election that has another witness.
Nor does the pulse stop a command that gives history up. The only way past that refusal would be `--without-repository`, which gives up the archived log as well.

**Tests.** `LostEnd.IsNotHiddenByADamagedPulse`, `LostEnd.IsNotSuspectedForAPredecessorsDamagedPulse`, `test_a_damaged_pulse_does_not_vouch_for_an_older_disk`.
For that wait, `test_a_single_node_restarts_beside_a_damaged_pulse` is expected to fail.

## An unreadable notice

A witness that could not read its `notice` file said that it had none, and so vouched for an old record.

**Fix.** It reports a notice that is open under every record, and witnesses nothing. At its first read of etcd it stores that record's generation. The next change of roles closes that, as it does any notice.

**Considered.** Refusing to start. That costs a node for one small file, and the only remedy would be to delete it.

**Limit.** The file also keeps the news that another region has taken over. That cannot be rebuilt, so it then rests on the other nodes' files.

**Test.** `NoticeFile.OneThatCannotBeReadStaysOpenUntilTheNextEpoch`.
