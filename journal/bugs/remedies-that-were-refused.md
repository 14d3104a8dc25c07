# Remedies were refused in the very state for which they were given

**How it showed.** After a power cut that took the primary's machine, `node remove` said to switch over first, and `failover` asked for `--accept-data-loss`, which lost nothing.

**Cause.** A restarted standby may be on an older disk, so it vouches only together with the primary. The same primary back on an empty disk would have ended the wait, since only one disk may be lost. An operator had no way to say so.

**Fix.** `failover --without NODE` makes that node count as an empty disk in `still_needed`. If it is the only unheard member, no other disk can be older, so no witness is needed either.
The archive is still glanced at. `doubt_about` is unchanged. `node remove` of a silent primary or synchronous standby does that failover first.

**Not chosen.** Electing unasked: a silent machine may return with its disk, while another came back older. Taking two names without `--accept-data-loss` where the record is in doubt: those two could have saved writes together.

Each remedy in the README's table of waits, and in `status` for a shard without writes, was then run in its state, but for those of a full disk and a damaged page. These were refused too:

| State | Advice | Now |
|---|---|---|
| A region is lost with its etcd | `failover --accept-data-loss` | `status` and the refusal name `recover-etcd` |
| Only a barred node is left | The same; "no standby can take over" | It is chosen last |
| The only standby that may save is lost, and the rest are barred | `node remove` | `node unbar` comes first |
| A single node is unusable | `resync`, which waited for ever | `restore` and `rollback`; `resync` refuses |
| Of three nodes one is lost, one returns, and the repository is away | `node remove`, which needed the same third witness | `failover --without` excuses a member whose disk is lost. A later reader never hears it, so one more silent member already makes two |

**A wrong turn.** At first `node remove` excused its member too. But that machine may only be off, and is even asked to keep its etcd. It started again beside one older disk, the two
formed the old etcd and found no notice, and 10 of 10 saved payments were lost. So a removal waits for the third witness.

**Tests.** `tests/cluster/test_lost_sites.py`, `Election.ADiskThatIsDeclaredLostCountsAsEmpty`.
