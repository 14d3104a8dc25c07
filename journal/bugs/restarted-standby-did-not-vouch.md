# A standby that had restarted and caught up could not vouch for its seat

**Found by** the simulation: seed 2703298, as `stuck`.

**How it showed.** A synchronous standby restarted while its primary got no answer from etcd. It caught up, and the primary was then lost. Both standbys waited for the primary's log, although they had all of it.

**Cause.** The record named the standby's former process. Only a swap in etcd could make the new one count, since the former might be a twin that still saves writes.
So the gap lasted for as long as the primary could not write to etcd, and a rolling restart during an outage of etcd was enough.

**Fix.** A primary that admits a process under a name never counts an earlier one again, and tells the new one whom it has replaced (`Lineage`). Once that has flushed through the greeting's log end, it vouches for them.
A process that comes back after it was replaced gets a new incarnation, and joins the set anew.

**Test.** `test_a_restarted_standby_stands_in_for_the_process_that_the_record_still_names`, `Stream.AnIncarnationThatWasReplacedNeverCountsAgain`, `Election.AnIncarnationThatHasReplaced...`.

**Cost.** One more message at the start of a stream, behind a feature bit, and a field in a node's report. It works once both nodes are upgraded.

**Not chosen.** Letting any trusted process vouch: one that was itself replaced may answer at the address again. Refusing a replaced process for good: a late handshake of a dead one would shut the live one out.
