# A removal that landed late excused an older disk

**Found by** the model of [the rule about rivals](../keeping-rivals-apart.md). No run of real nodes has shown it.

**How it showed.** The swap that removes a spare standby is held up. That standby gets a seat and saves a write. etcd goes back, and the swap lands. The primary returns on an older disk, and elects without the write.

**Cause.** Until a primary confirmed the record, a removed member counted as the one disk that may be lost. So no restarted node was a suspect. But nobody had declared that disk lost, and it held the write.

**Fix.** A removed member and a restarted node are now two suspects. Only the removal of a silent member while nobody leads declares its disk lost, as the manual says, and the record notes that (`departed_lost`).
A primary's removal returns once the record is confirmed, or after three seconds. Without a primary, a member that answers is not removed if the election would then wait for it.

**Failed attempts.** Both tried to keep the late swap from landing: a swap that bars the node first, and swaps that compare the record's value. etcd can go back to just before any of those.
The swap does no harm if the reader of its record does not draw too much from it.

**Tests.** The model with `SYNC=2 REMOVALS=1 CANDIDATES=2`, which loses the write again with `OMIT_SUSPECTING_RESTARTS_AFTER_A_REMOVAL`. Also `Rivals.ARemovalExcusesRestartsOnlyIfItDeclaredADiskLost`.

**Cost.** If the nodes and etcd all restart between a removal and its confirmation, the shard waits for `failover --accept-data-loss`. That is about a tenth of a second, unless there is no primary.
