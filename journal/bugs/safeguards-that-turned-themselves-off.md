# Safeguards of the repository turned themselves off

**Found by** a check of 0.4.0 with an S3 key that may write but not delete. The primary left no pulse and no count, and `status` was content. Log then went to an old copy of the bucket, and a restore exited 0 with 15 of 40 payments.

**Cause.** `Presence::run` tried a removal before its first pulse, and dropped the error. No pulse meant no count, and no count meant that every place passed. The same shape was in other places:

| Where | What an error did | Now |
|---|---|---|
| The pulse | Nothing was said, and log was deleted as usual | Nodes keep archived log; `status`, the log and an alert say why |
| The count after each pulse | Dropped | Reported likewise |
| `outdate_copies` before the first count | Passed | Fails |
| The second look, while archiving went on | Gave up after 2 s, or after 3 minutes in a stale place, and let the log go | Waits. The code that told outages apart is gone |
| The count that ends a backup | Dropped, so the backup was reported as complete | Tried for 15 s; then the run is interrupted |
| A backup's look at the pulses | Taken for no pulses, so a refused copy went on | The run stops |
| An unreadable `repository-tally` | Taken for no count | No place passes until another node gives the count, or `backup init` is run |
| An unreadable `home` | Taken for a folder of 0.3.0 | Taken for a move, which any settled member clears |
| `tally/adopted` that cannot be removed | Every later copy passed | It is marked as used, and the next adoption has another name |

**The price.** A primary that cannot reach the repository now holds log even though a standby archives it, so disks fill until someone mends that or switches over. Two tests demanded the opposite, and now demand this.
Archiving itself does not wait: that would keep fewer copies of the log, not more.

**Left as it is.** A gap that the second look does see is waited for during three minutes in which looks and counts work. That look has run, and the inspection reports the loss.
A reader without the right to write says that it has no lease, and fails if its objects go.

## A key that may not delete

A denial is treated like Object Lock: pulses are nested, and an archiver begins a new stream after 2,000 end markers. `Store::tidy` remembers a denial for a minute, since each one also reads the credentials again.

A former primary's pulse cannot be removed, so a name beside it ends it. Readers see that in the top listing, and spend no request on it. A rival that still runs must be able to raise its conflict again, and takes the next name at the top. 0.4.0 follows such names too.

| Option for the pulses | Why not |
|---|---|
| Overwrite one object | A policy may forbid it, and a bucket with versions piles them up under one key |
| Eras of folders, found by probing | No listing would ever grow. But two writers must agree on the era, and 0.4.0 would read stale pulses |
| Nested, with an end mark (chosen) | Lower folders hold 128 names. The top one gains a name every 9 hours and two at each failover, so one request lists about a year's |

An expiry with a key that may delete clears pulses and counts, without listing the tally. A primary that gains the right prunes five folders with each pulse, since clearing a pile at once would make it seem silent.

## A copy's forced failover claimed a live shard's repository

Suspected by reading, and real: a claim waited only for pulses to fall silent, so an original that archived without a pulse lost its repository. The archive's end must now stand still as well.
An original that is idle and has no pulse still cannot be told from a dead one; its `status` now says that its pulse fails.

## NFS that remembers absence

The manual asked for `lookupcache=positive`, and nothing checked it. Without it a client may deny a file that another machine has just made, and leases rest on each side seeing the other's.
A folder store now refuses to write on such a mount. Only the reading of `/proc/self/mountinfo` is tested, on lines in the form that the kernel's `nfs_show_mount_options` gives. No real NFS was tried.

**Tests.** `KeyWithoutDelete.*`, `FreshCopy.IsNotRuledOut*`, `FreshCopy.TakesNoBackupWhileThePulsesCannotBeRead`, `CopiedShard.ClaimsNothingFromAnOriginalThatArchivesWithoutAPulse`,
`test_a_primary_that_cannot_count`, `test_status_says_that_pulses_are_refused_and_a_key_needs_no_right_to_delete`, and the two of a single node that cannot read a file.
