# Leads on roles

| Lead | Outcome |
|---|---|
| A suspended primary keeps its vigil | Real by reading: the monotonic clock stands still meanwhile. The vigil now adds the time of suspensions (`Vigil.ASuspensionOfTheMachineIsAGap`; no machine was suspended). A hypervisor that hides a pause from every clock is not noticed |
| A limping primary does | Not by reading: to be deposed unawares it must read no record for the whole change, and any gap of five seconds counts, whatever its cause |
| `confirm_offer` went on without an answer, so a switchover could take effect after it had failed | Real by reading. The successor now waits as long as the primary does, and gives up on silence. `stall_a_successor` draws it |
| `recover-etcd` from a snapshot before a rollback drops `restored_timeline` | Does not happen: the restored folder has the newest record, and only that node may act. `test_a_rollback_outlasts_a_snapshot_of_etcd_from_before_it` |
| A standby whose certificate has ended stays synchronous | By reading, it loses nothing. Standbys prove themselves by the shard's secret, and an open connection outlives a certificate. An election that cannot reach it waits, and `status` reports the certificate |
| A primary with a twentieth of its processor keeps its role | It gave way in 12 of 12 runs of `test_a_starved_primary_gives_way_unless_failover_is_paused`, which lets it run for 10 ms in 200. A quota of a control group was not tried |
| A primary whose link drops only large packets keeps its role | [Real, and fixed](link-dropped-large-packets.md) |
| Under `pause`, a primary does not fetch a damaged page | Open. Pages are fetched by a rewind, which needs another primary, and `pause` forbids that. Fetching in place is another mechanism, and was not tried |
| `require_no_sole_holder` with only absent seats | Not by reading: leaving out the primary is then refused, and leaving out any other drops no sole copy. `Losses.ASeatThatStandsInHoldsNoSecondCopy` |
| `recover-etcd --without` with three nodes | Nothing found by reading: both that remain are fenced, so no pair saves, and one of them has each saved write |
| `admin_seeds` still names a node after `--without` | Real, and fixed: the next `recover-etcd` asked for that name again. `test_recovering_etcd_without_a_node_takes_it_out...` |
| `node replace` of a dead standby under its own name is refused beside a barred one | Real, and right: nobody could take its seat, so writes would be on one disk. The refusal now comes first, and says to unbar that one meanwhile. `test_replacing_a_dead_standby_in_place_beside_a_barred_one...` |
| A notice is given, and its swap never lands | Not reproduced. By reading, the primary tries until it lands. If it dies first, the notice matters only where a machine of etcd restarted beside a silent machine, and there a swap that etcd forgot looks the same |
| A primary that gave way for dropped large packets rejoins the sync set at once | Not reproduced. By reading it does, while its log is current. The other member saves the writes meanwhile, and it is replaced once it is a timeout behind |
| A forced failover undoes a rollback | [Real, and fixed](forced-failover-undid-a-rollback.md) |
| `node replace` drops a bar, or the last standby that has pages | [Real, and fixed](replace-and-the-last-partner.md) |
| `node replace` fails after the removal | Real by reading: a second run finds no such member. The first now says to go on with `node add`, and `node bar` if need be |
| `node add` of a member that is down rewrites its folder | [Real, and fixed](adding-a-member-again-dropped-its-settings.md) |
| Two switchovers at once | Nothing went wrong in 40 pairs under load. 51 commands handed over, and 29 were refused because one was under way or no primary stood yet. No payment was lost or left in doubt |
| The shard's own etcd stays split after an older disk | [Real, and open](etcd-ran-on-but-was-outvoted.md) |
| A node accepts a forgotten record's rival once its generation has caught up, and rewinds towards an older timeline | Seen once the rival had wrongly gone on, which [is fixed](heard-node-spoke-for-its-etcd.md). A refusal was not tried: a node that `recover-etcd` left out must be able to do just that when it is added again |
| A standby that is cut off with its primary keeps watch for ten seconds, not five | Real by reading, and open: the primary's five come before its own. It matters only if an election, a write and a machine's return on an older disk all fit into those. Not reproduced |
| `status` says `waiting for , since` | Real by reading, and open: the silent member answered while the archive was read. The next try hears it |
| A `settings set` is too large for etcd | Not by reading: settings are in the repository, and each is stored as a parsed value |
| A later edit of a shard-wide setting does not win | [Real, and fixed](later-edit-of-a-setting-lost.md) |
