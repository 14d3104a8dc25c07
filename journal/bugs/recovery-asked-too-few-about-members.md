# `recover-etcd` asked too few witnesses about changes of members

**Found by** the outside checks of the core and of the operator's tools, before 0.6.0 was released.

**How it showed.** In each case `recover-etcd` exited 0 without a flag, and a payment that was not archived was gone:

- A pair gained a third node while its standby was down, and then lost the primary's disk. The old standby recovered etcd without the newcomer, which ran and had the payment.
- Both standbys were removed, and the primary's whole machine went back. The election refused because of the repository's notice, and advised the command.
- A pair removed its standby, and the primary returned on an empty folder beside its mark.

**Cause.** [The check](recovery-passed-over-a-marked-change.md) went only by marks in the members' reports. An empty node gives none. The repository's notices were not read, and nor were the members'.

**Fix.** The command now hears all of those. It asks an empty node for its machine's mark through the admin API. The repository must answer if a node is left out, as for the archive.
The new record is later than all that they recall, so that no election refuses it afterwards.

**Not chosen.** Refusing for any later notice. One of an election or of a seat is often later than the standbys' copies of the record, when nothing is lost.

**Tests.** `test_the_repository_shows_a_newcomer_that_the_recovery_does_not_know`, and `test_a_removal_is_recalled_beside_an_empty_folder`.

**Cost.** One listing of the repository. If a copy of the shard has changed its members on the original's repository, the original's recovery needs `--accept-data-loss`.

**Its tests were flaky.** On a loaded machine, 2 of 18 cases met another refusal: the archive had log that the stopped standby lacked, which the primary had written of its own accord.
Their nodes now archive nothing until the crash. The assertions are the same.

## Notices that could not be read

If no node was left out or empty, notices that were late or unreadable counted as none. That was found by reading, and then shown: a pair removed its standby, and the primary saved a payment.
Its machine went back, etcd was lost, and the listing of the notices failed. `recover-etcd` exited 0 without the payment. With readable notices it refused.

**Fix.** A repository that gives its identity within five seconds must list its notices too, and gets a minute for that. The test is `test_a_recovery_takes_no_unread_notices_for_none`. Nobody but its author has tested this fix.

## A repository that is away

The same happened if the whole repository was away. The nodes then look like [a sound shard after a power cut](a-forgotten-change-of-members.md).
An election must go on there by itself. This command has an operator, who can bring the repository back or say that it is lost.

**Fix.** Without the repository the command refuses, unless processes that ran on rule the case out. Either no member has restarted, or the recorded primary and one of its synchronous standbys are still on their timeline.
`--without-repository` goes on, and so does `--accept-data-loss`, as before.

**A wrong guess.** That the primary's process alone is proof. The standby of a pair can be elected while that one is cut off, remove it, save alone, and then go back.

**Tests.** `test_a_recovery_without_the_repository_passes_over_no_removal` failed without the fix. `test_a_sound_shard_recovers_without_the_repository` shows both ways on.

**Two older tests had to change.** Both recover an older etcd after the primary's restart, with the repository away, which no node can tell from this loss. They now pass `--without-repository` there, and check the same payments.

**Cost.** A sound shard that loses etcd's data, restarts and cannot reach its repository needs one more flag. With that flag the command also needs a second repository to answer, or to be declared lost.

**What is left.** A change of which the repository never heard, since it was away then too, is [the older bug](a-forgotten-change-of-members.md).

## A repository that is slow

**Found by** the outside check of the operator's tools. At 2.7 s a request the repository passed for away. At 0.2 s the look at the archive ran out of `failover_timeout`, and passed for an empty one.

**Fix.** A repository gets 15 s to give its identity, and then a minute for the archive too. A slower one counts as away, with the refusal above. The test is `test_a_recovery_hears_a_slow_archive`.

**Cost.** The command takes 15 s beside a repository that hangs, and up to 5 s more beside a second one that does.
