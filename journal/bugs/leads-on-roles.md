# Leads on roles

| Lead | Outcome |
|---|---|
| A suspended primary keeps its vigil | Real by reading: the monotonic clock stands still meanwhile. The vigil now adds the time of suspensions (`Vigil.ASuspensionOfTheMachineIsAGap`; no machine was suspended). A hypervisor that hides a pause from every clock is not noticed |
| A limping primary does | Not by reading: to be deposed unawares it must read no record for the whole change, and any gap of five seconds counts, whatever its cause |
| `confirm_offer` went on without an answer, so a switchover could take effect after it had failed | Real by reading. The successor now waits as long as the primary does, and gives up on silence. `stall_a_successor` draws it |
| `recover-etcd` from a snapshot before a rollback drops `restored_timeline` | Does not happen: the restored folder has the newest record, and only that node may act. `test_a_rollback_outlasts_a_snapshot_of_etcd_from_before_it` |
| A standby whose certificate has ended stays synchronous | By reading, it loses nothing. Standbys prove themselves by the shard's secret, and an open connection outlives a certificate. An election that cannot reach it waits, and `status` reports the certificate |
| A primary with a twentieth of its processor keeps its role | Not tried: the machine was too busy to measure that |
| A primary whose link drops only large packets keeps its role | Real, and open; found by the tester of the core. Probes are small. A rule on flushes that do not move would also fire on a busy machine, and was not tried |
| Under `pause`, a primary does not fetch a damaged page | Open. Pages are fetched by a rewind, which needs another primary, and `pause` forbids that. Fetching in place is another mechanism, and was not tried |
