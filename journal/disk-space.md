# Full disks, and giving space back

## Problem

Outside checks of 0.3.0 filled small loop-mounted disks, and found four faults.

| Seen | Root |
|---|---|
| Standbys reached 0 B; then commits and reads on the primary hung | Replay took no room for new pages, so the log took it, and no checkpoint could free that log. And the primary admitted writes by its own disk alone |
| After a forgotten transaction ended, writes stayed refused though most pages were free | Admission looks at the file system, and free pages never went back to it |
| A lagging standby grew every node's files at the rate of the log | It held clean-up back at its replay position, as a query would |
| Loading a `pg_dump` doubled the files for good | Adding the primary key rewrites the table, and the old copy's space stayed taken |

The simulator missed them because its full disk is always brief, and the same on no two nodes for long. Nothing checked that
writes resume *without* the room being handed back from outside.

## Giving space back

Only the last option was built. The others fell to the argument.

| Option | Verdict |
|---|---|
| Move live pages down and truncate | Every link to a moved page must be found, and it logs the data again. One live page at the end pins the rest |
| Each node punches holes in free pages on its own | A backup or a rewind that starts before the page was freed may copy zeros, and replay then cannot rebuild it. Nodes differ, so `compare` needs exceptions |
| Log an ordinary clear, and punch every all-zero page | Freed tree nodes are all zeros too, so the hot path would punch single pages |
| Let writes use the reserve while pages are free | The free pages may belong to another table. It cures one symptom, and returns nothing |
| **Log a marked, empty body, and store that body as a hole** | Nothing above `files` knows of holes. About 26 bytes of log for a page. A node of 0.3.0 replays it, and merely keeps the space |

A hole has no header, so its position is in the notes. **We first kept it in `positions.1` alone,** and guessed that an older copy
of that file would do no harm to a free page. The simulator disagreed once in 300 seeds: the page read as never written, and
the nodes differed. With a second copy in `holes.1`, 1,500 seeds passed. That file costs a thousandth of the pages' length.

The pace follows [the log's bin](stalls.md): under load a time constant of ten minutes, in slices of 4 MiB; at most 256 MiB/s when
idle or when the free pages exceed the room that is left. Up to 16 MiB of free extents stay, for version pages. Single free pages
go only while writes are refused. The cost to p99 under load was not measured, as the machine was shared.

A hole must be filled again before its page is dirty, or the first fault returns. That takes 4 MiB at a time, because
`fallocate` waits for the file's direct transfers.

## Standbys

Taking room in replay is not enough: the standby then stops receiving, and commits hang all the same. So standbys report their room,
less the log that they have not replayed, and the primary admits by the best one. Going by the sync set would refuse writes that
another standby could save. In a trial with both members full and a third standby roomy, that one took over and a commit waited 1.0 s.

That trial also found a sibling. Both full standbys still reached 0 B, since the check on receiving ran only when a segment had to be
made, and recycled segments carried 250 MiB more of inserts. Refusing all log below half the reserve would block a failover among
short disks. Now a standby goes on while its disk gets no fuller; the two stopped at 169 and 193 MiB.

A standby without a query still has to hold clean-up back a little, or a query that begins there is overtaken before the primary
hears of it. The hold is now at most a second of log or 32 MiB. The price is "snapshot too old" for a long query that *begins* on a
standby further behind than that. Pausing replay for it would only add to the lag.

## Results

One run each. Each row is the work of one change.

| Case | 0.3.0 | Now | By |
|---|---|---|---|
| Standbys with 1.5 GiB less room | 0 B; reads hang | 53100; 500 MiB left; reads answer | Room in replay, and its report |
| Forgotten transaction fills the disk, and ends | Never resumes | Payments resume in 1.9 s | Holes |
| An empty database after such a transaction | About 250 MB | 41 MB | Holes |
| A standby stopped 99% of the time for 20 s, 291 MiB behind | Pages grow with the lag | They grow by 75 MiB, one step of growth | The bounded hold |
| `pg_dump`'s order, against 229 MiB with the key first | Twice that | 208 MiB, 12 s later | Holes |

A dump still writes twice the log, and needs twice the room until it commits. Avoiding that means holding a `COPY` back until its key
is known, which was not tried.

## Every disk full

76 runs, each with its own seed, filled every node's disk with the repository away: ext4, XFS, btrfs or tmpfs of 320 to 768 MiB, under payments, large INSERTs, DELETEs and rollbacks.
Nodes were killed 770 times, alone and together, and 14 shards had only one or two. In each run writes got `53100`, a primary answered reads after each kill, and the shard resumed unaided with every
acknowledged write. In 20, one standby was below half its reserve and did not serve again until there was room, since a node must catch up first. `test_every_disk_full.py` is a short form.
