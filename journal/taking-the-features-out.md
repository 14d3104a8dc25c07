# Taking the features out

**Problem.** Commit `13cebf3a` holds fixes, features and speed work, all made after 0.5.0. The next release is to have fixes only.

**Decision.** Commit `a67280c5` takes the rest out, and `git revert a67280c5 4feb0712` brings it back. Making the fixes again on 0.5.0 would have lost the features' history. The journal's entries on them stay, and describe `13cebf3a`.

| Change | Outcome |
|---|---|
| [A shard that follows](a-shard-that-follows.md), with its metrics and alert | Out |
| `promote`, [the fence, planned moves and the old site's rewind](the-old-site.md) | Out |
| [`restart`, `certificates renew --new-keys`, and dead shards in `status --all`](many-shards.md) | Out |
| A resync by page versions after a rollback to a restored folder | Out |
| [Looking ahead in lists, the filler's share of the link, and reads from its zones](reads-beside-a-fill.md) | Out |
| Vacant pages without a copy; replay's prefetch; summaries when versions overflow | Out |
| The collector's allowance for [slow spells](slow-spells.md) | Out: no whole run showed that it helps, and it takes disk space |
| `bench/regions.py`, `bench/soak.py`, `bench/sparse.py --rollback`, and the figures of that commit | Out |
| [A forced failover and `recover-etcd` read the second repository](bugs/silent-second-repository.md), with `--without-second-repository` | Kept |
| [`backup init` refuses a needless gap](bugs/a-swapped-repository-left-a-span.md), with `--without-repository` | Kept |
| [A barred node holds nothing back](bugs/a-barred-node-held-payments-back.md) | Kept |
| [Salvage finds a key that was inserted again](bugs/salvage-missed-truncated-rows.md) | Kept |
| `parallel_for` waits for no thread | Kept |
| [Runs give way to the archive; small heaps; writes wait for the archive only when room is short](archive-beside-runs.md) | Kept: they end the stalls in a backup |
| Bins in memory are freed at once | Kept: the disk rig ran out of memory |
| The rigs report changes of primary and warnings | Kept |
| The torture run's second repository and restores on demand; the simulator's torn page | Kept, without the follower |
| Corrections to the manual | Kept, but for the rewritten page on scale, whose figures came from code that is out |

Of the bugs found during that work, 0.5.0 had one more that was not yet fixed: the [standby that could not catch up](checks-0.5.0.md#the-last-checks). The others were in the features.
