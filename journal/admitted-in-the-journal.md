# What the journal of 0.5.0 left open

A reader listed the faults that the design entries and the sources' READMEs admit.

A row is *fixed* if the linked entry has a fix and its test is in the tree; those tests were not all run again.
An *open* row names its expected failure in `tests/known_issues/`. "Not a bug" is a judgement from the manual, unless the row names code or a trial. "Not checked" means that the row may still be open.
Its loosened checks are in [an entry of their own](loosened-checks.md).

| Subject | Outcome |
|---|---|
| A single node leads on an older folder | [Fixed](bugs/single-node-led-on-an-older-folder.md), unless its whole machine goes back |
| etcd goes back with its memory | Open (no test) |
| A copy expires the original's backups | [Fixed](bugs/copy-of-whole-disks-expired-backups.md) |
| A primary is cloned with its memory | Open (no test) |
| A new pack is not read back | [Fixed](bugs/pack-was-not-read-back.md) |
| An old second repository after a restart | [Fixed](bugs/stale-second-passed-after-a-restart.md) |
| A repository is swapped there and back within a request | Not checked |
| The newest chunks are lost | [Fixed](bugs/restore-ended-early-in-silence.md) |
| Both disks of a saving pair go back | Not a bug: that is two disks, and nothing else has the write |
| `--reuse` trusts a folder from 0.3.0 | Not checked |
| The disk rig runs out of memory; its primary changes unasked | [Likely causes](slow-spells.md). Not run on 0.6.0 |
| One random program differed from PostgreSQL | Not checked |
| A script with an old second repository failed once | Not checked. It may have been [this](bugs/stale-second-passed-on-standbys.md) |
| Three failed rejoins; nodes that did not catch up; a failed fill | Not checked: their logs are gone |
| `settings reset` waits after a restart | Not checked |
| No tally file on a full disk | Not checked |
| Garbage in kept files on a disk with no free byte | Not checked |
| Index entries take untraced memory | Not checked |
| A fill takes memory for each value | [Another cause is fixed](bugs/runs-were-read-all-at-once.md). This one: not checked |
| The memory rig's peak rose | [Traced to runs](archive-beside-runs.md). The rest is open (no test) |
| `rollback --without` leaves a seed | [Fixed](bugs/rollback-left-a-lost-node-in-the-settings.md) |
| Queued DDL stalls payments | Not checked |
| A row's waiter can starve | Not checked |
| A full standby stops serving | Not checked |
| A slow repository lets log pile up | Not a bug: promise 4 refuses writes then |
| The archive's duty moves under load | Not checked |
| An expiry beside a new slot | [Fixed](bugs/slots-lost-their-log.md) |
| An accepted loss invalidates every slot | Not a bug: nobody knows what was lost. Two readers for 5 s: not checked |
| A crash shortens the list of discarded rows | Not checked |
| `pg_dump` on a standby beside drops | Not checked |
| A shard of two mends no page | [Fixed](bugs/mending-needed-three-nodes.md), unless the page passes its checksum |
| A power cut garbles a sector | Not a bug: that is a damaged disk. At the log's end it is [now noticed](bugs/damaged-last-flush-passed-for-torn.md) |
| Second copies of versions are mended late | Not checked |
| A change of primary ends a rollback | Not a bug: nothing has changed, and the command can be repeated |
| A clone's disk is too small | [Fixed](bugs/clone-did-not-fit-an-equal-disk.md) for an equal disk. A smaller one: not checked |
| A lost run is not made again | Not a bug: the log stands in, more slowly |
| A busy neighbour; weak machines | Not checked |
| A locking guard is tested after a cast | Not a bug: SQL promises no order there |
| A false `40001` for a qualified name | Open: `test_a_qualified_name_ignores_a_newer_namesake` |
| `Parse` of `FETCH` before its cursor | [Fixed](bugs/fetch-could-not-be-prepared-first.md) |
| An older shard cases only ASCII | Not a bug: a database keeps its locale |
| Traffic without TLS | Not a bug: that is what TLS is for |
| The parser cannot be cancelled | Not checked |
| Temporary rows reach backups | Not a bug: the manual says so |
| A starved standby grows the pages | Open (no test) |
| A node logged after `SIGSTOP`; one never restarted; a failover with no fault; MinIO after a freeze | Not checked |
| A slow run in memory; a slow backup; half the rate after a power loss | Not checked. The backup may have been [this](archive-beside-runs.md) |
| Scans and queues of locks hold payments | Not checked |
| A prototype failed `compare` | Not checked |
