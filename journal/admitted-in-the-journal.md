# What the journal of 0.5.0 left open

A reader listed the faults that the design entries and the sources' READMEs admit.

A row is *fixed* if the linked entry has a fix and its test is in the tree; those tests were not all run again.
An *open* row names its expected failure in `tests/known_issues/`. "Not a bug" is a judgement from the manual, unless the row names code or a trial. "Unexplained" means that a failure left too little to find its cause.
Its loosened checks are in [an entry of their own](loosened-checks.md).

| Subject | Outcome |
|---|---|
| A single node leads on an older folder | [Fixed](bugs/single-node-led-on-an-older-folder.md), unless its whole machine goes back |
| etcd goes back with its memory | Open (no test) |
| A copy expires the original's backups | [Fixed](bugs/copy-of-whole-disks-expired-backups.md) |
| A primary is cloned with its memory | [Open](bugs/a-clone-with-its-memory.md); its test is of the models |
| A new pack is not read back | [Fixed](bugs/pack-was-not-read-back.md) |
| An old second repository after a restart | [Fixed](bugs/stale-second-passed-after-a-restart.md) |
| A repository is swapped there and back within a request | The swap still goes unseen. But nodes now [keep log that the archive lacks](bugs/known-gap-let-log-go.md) until it is back. By reading |
| The newest chunks are lost | [Fixed](bugs/restore-ended-early-in-silence.md) |
| Both disks of a saving pair go back | Not a bug: that is two disks, and nothing else has the write |
| `--reuse` trusts a folder from 0.3.0 | Still so, by reading; no test. By then [the backups come from those same pages](bugs/reuse-kept-a-wrong-restore.md), so no restore has better ones |
| The disk rig runs out of memory; its primary changes unasked | [Likely causes](slow-spells.md). Not run on 0.6.0 |
| One random program differed from PostgreSQL | Unexplained, and not run again |
| A script with an old second repository failed once | Unexplained. It may have been [this](bugs/stale-second-passed-on-standbys.md) |
| Three failed rejoins; nodes that did not catch up; a failed fill | Unexplained: their logs are gone |
| `settings reset` waits after a restart | Real: with `archive_interval=60s` it still waited after 25 s. It watches for a rival primary, and [the manual](../docs/configuration.md#the-shards-settings) now states that cost |
| No tally file on a full disk | [Open](bugs/no-free-byte-frees-no-room.md): `test_open_full_disks.py` |
| Garbage in kept files on a disk with no free byte | The same |
| Index entries take untraced memory | Not a bug: the 60 MiB are within [the stated sum](../docs/getting-started.md#memory). Not traced or run again |
| A fill takes memory for each value | [Another cause is fixed](bugs/runs-were-read-all-at-once.md). This one is not settled: 16 bytes a value show only near 2 TB, which is not at hand |
| The memory rig's peak rose | [Traced to runs](archive-beside-runs.md). The rest is open (no test) |
| `rollback --without` leaves a seed | [Fixed](bugs/rollback-left-a-lost-node-in-the-settings.md) |
| Queued DDL stalls payments | Not a bug: each try is bounded, as [the manual](../docs/sql.md#schema-changes) says. By reading |
| A row's waiter can starve | [By design](row-convoy.md); `lock_timeout` bounds the wait. By reading |
| A full standby stops serving | Not a bug: it takes no log below half its reserve, and reads go on at the primary. By reading |
| A slow repository lets log pile up | Not a bug: promise 4 refuses writes then |
| The archive's duty moves under load | A delay that [the manual](../docs/performance.md) states; the nodes keep that log. Not measured on 0.6.0 |
| An expiry beside a new slot | [Fixed](bugs/slots-lost-their-log.md) |
| An accepted loss invalidates every slot | Not a bug: nobody knows what was lost. A former reader gets only saved commits in those 5 s. By reading |
| A crash shortens the list of discarded rows | Not a bug: [the manual](../docs/operations.md) says so, and no client was told of those commits. By reading |
| `pg_dump` on a standby beside drops | Not a bug, as far as tried. A drop or rename between a dump's snapshot and its `LOCK` gave `42P01`, on PostgreSQL too. One after the `LOCK` did no harm |
| A shard of two mends no page | [Fixed](bugs/mending-needed-three-nodes.md), unless the page passes its checksum |
| A power cut garbles a sector | Not a bug: that is a damaged disk. At the log's end it is [now noticed](bugs/damaged-last-flush-passed-for-torn.md) |
| Second copies of versions are mended late | Not a bug: it takes two faults, and costs a resync. By reading |
| A change of primary ends a rollback | Not a bug: nothing has changed, and the command can be repeated |
| A clone's disk is too small | [Fixed](bugs/clone-did-not-fit-an-equal-disk.md) for an equal disk. That a smaller one shows late breaks no promise. By reading |
| A lost run is not made again | Not a bug: the log stands in, more slowly |
| A busy neighbour; weak machines | Not a bug: the manual says [what counts as limping](../docs/failover.md#a-node-that-limps). Elections on weak machines are still not measured |
| A locking guard is tested after a cast | Not a bug: SQL promises no order there |
| A false `40001` for a qualified name | Open: `test_a_qualified_name_ignores_a_newer_namesake` |
| `Parse` of `FETCH` before its cursor | [Fixed](bugs/fetch-could-not-be-prepared-first.md) |
| An older shard cases only ASCII | Not a bug: a database keeps its locale |
| Traffic without TLS | Not a bug: that is what TLS is for |
| The parser cannot be cancelled | Bounded. With a timeout of 10 ms, 990,000 literals got `57014` after 0.6 s, and 5 million got `54001` after 0.1 s |
| Temporary rows reach backups | Not a bug: the manual says so |
| A starved standby grows the pages | Open (no test) |
| A node logged after `SIGSTOP`; one never restarted; a failover with no fault; MinIO after a freeze | Unexplained, and not run again. A failover after 0.8 s of silence is no bug |
| A slow run in memory; a slow backup; half the rate after a power loss | Unexplained. The backup may have been [this](archive-beside-runs.md) |
| Scans and queues of locks hold payments | The scans were right in [the run of the outside scripts](checks-0.6.0.md). The queue missed its time on a crowded machine, which is unexplained |
| A prototype failed `compare` | Unexplained. That code is not in the product |
