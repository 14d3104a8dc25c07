# What it costs to take log in

**Problem.** Four standbys spent half of the memory rig's processor time, and its rejoin at 40,000 payments a second took up to twice its target of 3 s.

**Finding.** The rejoin was not short of processor. It stood still, waiting for its patch files. A standby that keeps up has no such single cause: no function has over 6% of its time.

All figures are from a quiet 32-core EPYC, with five nodes in memory and the repository on its disk. A throw-away build had switches that could be moved while it ran.

## The rejoin

Positions were sampled four times a second. Replay stopped at 2.1 GB, which is `redo_distance`, for 1 to 2.5 s. No checkpoint can end before the patch files are read, and their
400 MB took 3 to 5 s. That was 41% of the node's processor time until then. A group of pages has a small piece in nearly every spill. Each piece missed the processor's cache, grew the
group's buffer, and often compacted it. New threads were started twice for each of 32 files, and contended for the growth of their heaps.

The reader now takes a quarter of the files at a time, and sorts their pieces by group. It passes over groups that a later file repeats, and stores no entry that a later piece forgets.

| Three rejoins each, the last under `perf` | Before | Files in waves |
|---|--:|--:|
| Rejoin, s | 6.2; 7.2; 11.4 | 3.6; 3.4; 4.5 |
| The redo pointer first moved after, s | 3.1; 3.0; 5.1 | 1.3; 1.3; 1.8 |
| Core-seconds for a GB replayed | 4.9; 5.2; 6.1 | 3.9; 3.8; 4.4 |
| Clients' p99, ms | 58; 166; 68 | 54; 30; 180 |

The columns are from two machines, and more of the second's memory had been touched beforehand. So the second row shows this change better than the first. Some runs had one of the switches below.

| Not built | Why not |
|---|---|
| All files in memory at once, to build each group once | They are up to three times the edits, which may be three quarters of the cache |
| Checkpoints that spill before the old files are read | It would end the wait at any size, and is the next step for caches of many GB. But a spill drops what the groups have forgotten, which the old pieces still need |

### What limits it now

A third machine ran six rejoins in a row, with stopwatches. Its build also held no bulk transfers back in memory. Pages and books were right afterwards.

| One rejoin each | s | Clients' p99, ms | Verifying and copying; writing the log; waiting for replay, s |
|---|--:|--:|--:|
| **As it is,** first and last | 2.98; 3.34 | 41; 23 | 1.7 to 1.9; 1.6 to 1.8; 0.7 to 0.8 |
| Four fetchers for each source, not two | 3.04 | 24 | 1.8; 1.9; 0.6 |
| Claims of 2 MiB, not 8 | 3.34 | 83 | 1.8; 1.8; 0.8 |
| Up to eight verifying threads, one for each MiB | 3.76 | 678 | 2.2; 2.0; 0.7 |
| Those three, and groups' buffers that grow twice as fast | 4.10 | 42 | 2.5; 2.0; 0.9 |

None was kept. Log comes in at 2.1 GB/s, for 3.9 to 4.1 core-seconds a GB. The one appender is occupied for over nine tenths of the time, so it is the limit.
The next step is to let each conduit verify its own chunk. The thread that writes the log would then allow about 3 GB/s. [A later timeline](what-runs-out.md) found replay as busy.

## A standby that keeps up

Flat out, in alternating windows of a second, three or four each. Microseconds for a payment, summed over four standbys. Totals wander by 15, so the threads' own figures say more.

| Change, by itself | Threads | Before | After | Kept |
|---|---|--:|--:|---|
| Search for forged records 32 bytes at a time | Replay | 59 | 61 | For the next row |
| Search where the log arrives, and copy no value out of the ring | Replay; conduits | 61; 31 | 46; 31 | Yes |
| The next chunk skips the window | Conduits | 34.5 | 31 | Yes |
| Stores that bypass the processor's cache, into the ring | Conduits | 31 | 30 | No |
| The reader applies up to 4,000 edits itself, not 1,000 | Replay | 46 | 46 | No |
| Up to 9,000, gathered for 5 ms and not 2 | Replay | 46 | 45 | No |
| Relays send 1 MiB at a time, not 256 KiB | Relays and conduits | 43 | 42 | No |
| Checkpoint steps twice as far apart | Checkpointer | 15 | 10 | No: a rejoin would first replay twice as much of its own log |
| Groups are merged at 1 to 2 KiB of edits for a page, not half that | Merger | 26 | 16 | Yes |

The last row is after eight seconds with that switch. Alternated, it gave 23 against 10, and 57,000 to 69,000 payments a second against 73,000 to 80,000. That flatters it, since
one side's put-off merges fall to the other. The edits took 61 and 102 MB, where an earlier run had 66. Those come out of the frames, and a miss applies more of them.
The switch also halved the size at which a page is merged alone. The code does so only where groups are that full, since [a scarce memory](pending-edits.md) was not measured again.

## Wrong guesses

- That the search was slow for its instructions. It was waiting for bytes that another core had just copied.
- That wake-ups of the workers mattered.
- That replaying from the ring would hold it while a worker waits for the disk. The reader holds it only to copy what lies between the values.

## Not done

- An appended value's place is still allocated, and later given back. That showed only while receipts were being added. Growing sparsely would put an allocation, which holds up the file's other users, before each extent of leaves.
- A batch that overwrites a logged page still syncs. Freed kept files already become segments.
