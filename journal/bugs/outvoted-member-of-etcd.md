# An outvoted member of etcd answered with a record of its own

**Found** with [an earlier bug](etcd-ran-on-but-was-outvoted.md), and left open in 0.4.0.

**How it showed.** One member of the shard's own etcd lags, and a second comes back on an older disk. They elect a leader, which never mends the third, since that has committed entries which the leader lacks.
While the leader's log is the shorter, the third answers every linearizable read at once, from its own data. Once it is the longer, the third answers none. Either way it answers `maintenance/status`, so `status` was content.

The state was thought to depend on how etcd's elections fell. It repeats if the third member is frozen with 40 more entries, and woken once the others' term is higher.

**Fix.** Nothing in one answer shows it, so a read of the shard's own etcd takes two members that give the same entries (`shard/etcd_agreement.h`). So does a swap's outcome, which each member works out from its own data.
Every ten seconds each node also reads from all members in turn, twice. Linearizable reads never go back, so a revision that falls, or other entries at one revision, prove that the members differ.
`status` names them, or the one that runs but answers no read, and gives the remedy: an empty etcd and `recover-etcd`.

**Test.** `test_status_names_an_outvoted_member_of_etcd_and_takes_no_record_from_it` makes both states with real members, and runs the remedy. `OwnEtcd.*` has the corners.

| Option | Outcome |
|---|---|
| Ask a second member after the first | Not built. The second may be on the primary's machine, and its silence would add 300 ms to a failover |
| Ask all at once, and take the first two that agree | **Chosen.** The third request is left to finish, since cancelling it costs a handshake |
| Accept one answer when the others fail | Wrong whenever the outvoted member is the one in reach |
| Two of the configured endpoints only | Would stop failover between `node replace` and the new settings, if one more member failed. So a lone member is asked for the others' addresses |
| etcd's own check for corruption | It runs now and then, so it guards no read, and its alarm stops the sound members too |
| The same for an etcd that others run | No. Its endpoints may be proxies or one balancer, and the guarantees assume that it keeps its data |

**A wrong step.** At first a swap was confirmed by reading the key's newest value. After `recover-etcd` a node claims within milliseconds, so in three of eight runs the command reported a conflict for a swap that had worked.
It now reads the key as of the swap's revision (`InEtcd.AnAgreedSwapSucceedsAlthoughTheNextFollowsAtOnce`).

**Cost.** Three requests for each read, and one more round trip for each swap. A node that reaches only one of the three members counts as cut off from etcd.
