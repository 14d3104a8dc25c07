# An independent checker

## The problem

The engine's own tests were written with the engine, and share its beliefs. The torture run was written
from the promises and the manual, and sees only what a client and an operator see.

## Checking that every read is a prefix

| Option | Verdict |
|---|---|
| Check invariants, such as a sum of zero | Passes when whole transactions are lost or reordered. Kept only for pgbench's background load |
| Search for a serial order, as general checkers do | Exponential in the worst case, and a failure is hard to read. Reasoned, not tried |
| Ask the engine for each commit's position | Would trust the thing under test |
| Make the workload reveal its order: versions on every account, and an account for each client | Chosen. A snapshot's twelve client versions name its commits, so one pass builds the order, and every other table is checked against a model for free |

## Power loss

| Option | Verdict |
|---|---|
| A file system or block device that drops writes | Needs privileges that CI may lack. Reasoned, not tried |
| A fake file layer inside the engine | Tests other code than ships |
| A preloaded library that journals old bytes until they are synced | Chosen. Its journal outlives the process, so a crash followed later by a power loss is covered. It cannot see io_uring, so every third seed runs one node without it |

## Can it fail?

Each defence was removed in a scratch build, and a few fitting episodes were played with seed 91.

| Removed | Reported |
|---|---|
| Waiting for a standby before acknowledging | `lost write`, 427 times |
| Syncing the log | `needless resync`, `stuck` |
| Syncing the log's folder after a rename | `needless resync`, `stuck`. Missed by two whole-shard crashes alone, caught once more log was written between them |
| Syncing pages before the redo pointer moves | `needless resync`, `stuck` |
| One page of each rewind's plan | `pages differ` |
| The archive's hold on the log | `log deleted` |
| The replicas' holds on the log | `log deleted` |
| Raising a backup's end mark to its newest page | `audit failed` on the restored copy |
| A primary's confirmation before a read | Missed at first: under load, a cut-off primary's reads already wait for unsaved commits. The episode `quiet_deposition` was added, and reports `stale read` |
| Raising the consistency point after a rewind | Missed, in nine episodes. A standby also waits until it has replayed all that was saved when it connected, which is later |

## Whose clock names a restore's time

On separate machines the clocks were 78 to 194 ms apart, so a time target is now read from the primary
with `clock_timestamp()`. It is still taken while the writers rest, inside the same recorded window, so
the restore must still hold exactly the commits before it. One thing is no longer caught: an error in
the engine's clock that commit times and `clock_timestamp()` share.

## Runs

Several rounds ran side by side on an overloaded 32-core machine, so seconds are summed over rounds.

| Code | Rounds | Seconds | Acknowledged | Faults | Changes of primary | Rewinds (copied pages) | Restores | Violations |
|---|---|---|---|---|---|---|---|---|
| 0dde2d9 to acb2a66 | 18 | 4,768 | 1,046,498 | 5,063 | 1,231 | 631 (484) | 943 | One round: the torn page of seed 3307 |
| e777115, with that fixed | 6 | 1,079 | 237,844 | 1,170 | 295 | 150 (114) | 215 | None |
| ASan and UBSan, up to acb2a66 | 3 | 707 | 146,081 | 511 | 130 | 62 (45) | 122 | None |
| TSan, up to acb2a66 | 3 | 914 | 169,030 | 285 | 69 | 33 (17) | 74 | None, with `tsan.supp` |

Later rounds ran up to five at a time on 8-core virtual machines, while patches, the sorted restore and the echo
line were added. Some had other settings, or repeated a seed that had failed.

| Code | Rounds | Seconds | Acknowledged | Faults | Changes of primary | Rewinds (copied pages) | Restores | Violations |
|---|---|---|---|---|---|---|---|---|
| 45dc2b4, seeds 9100 and 9101 | 2 | 622 | 184,689 | 883 | 218 | 106 (79) | 152 | None |
| 869d07b to e30c9c9 | 89 | 26,893 | 7,075,725 | 32,939 | 8,310 | 3,678 (2,591) | 7,008 | Five rounds: `resume`, `compare` three times, and a false alarm |
| The same, ASan and UBSan | 13 | 4,141 | 983,056 | 3,581 | 857 | 421 (329) | 911 | One false alarm |
| The same, TSan | 10 | 3,481 | 726,739 | 1,197 | 295 | 140 (85) | 368 | Two false alarms |
| a1ac5ef | 12 | 4,109 | 1,090,749 | 5,323 | | 637 (501) | 1,085 | None, nor in 603 s with ASan and 639 s with TSan |
| 74764e0 | 12 | 4,147 | 920,946 | 4,935 | | 577 (456) | 983 | None, nor in 590 s with ASan and 649 s with TSan |

[bugs/torture.md](bugs/torture.md) explains each. The clean hour on e231229 is
[below](#the-torture-run-on-e231229). In these later runs four of the 79 named fault
points were never crashed at: `pages.grow`, `replay.spill`, and the two in a new shard's first start.

The five-minute checkpoint reached only 35,000 of 40,000 transfers a second on the 32-core machine, whose load average was up to 90,
and all of them on a quiet one with 8 cores.

## Seed 9100 was `stuck` while its program was relinked

Its output and its commit were not kept. The cause was sought by relinking with `ninja` during that seed, every 3 s until
something broke. mold renames the old program away before it links, so the path is absent for about 0.1 s.

| Harness and engine | Relinked | Runs | Result |
|---|---|--:|---|
| e04b549 | Yes | 3 | `stuck`: "the shard is not whole and writable", after one, one and three relinks |
| e04b549 | Yes | 5 | No verdict: another of the run's commands met the absent path, and the run died of `FileNotFoundError` |
| e04b549 | No | 1 | Passed: 324 s, 371 faults |
| 45dc2b4 | Yes | 1 | No verdict: "the observer failed" |
| 8076761, with the changes below | 85 times, the shim too | 1 | Passed: 310 s, 365 faults |
| ee76069, with the changes below | No | 1 | Passed: 311 s, 383 faults |

Two more runs on e04b549 do not count: a script's stale pid probably killed one, and the next found its ports taken.

**The mechanism.** The observer thread runs `status` a few times a second. It died of `FileNotFoundError`, so no new status
came, and recovery timed out on the last one. The shard was well. In the 63 to 76 s from the last status to the verdict, it
acknowledged 27,611 to 35,994 writes, and all five nodes answered reads to the end.

**What is inferred.** That the first failure was this one, since its record is gone. The history agrees: e04b549 is the parent
of e6ee477, "Report a failed observer as such, not as a stuck shard", which came four minutes after the fix for the audit's seed
9103. So the failure was not on 45dc2b4, as had been assumed; there a dead observer no longer gives `stuck`. Since 8372eed a run
uses a copy of the program and the shim.

**A bug in the product.** Nodes never open their program's file again. But a command that starts local nodes took its own path
from `/proc/self/exe`, which ends in " (deleted)" after an upgrade. One of the stuck runs also had a restore fail that way. Such a
command now runs the link itself. Test: `test_nodes_and_commands_outlive_their_programs_file`.

**Waits without a limit.** The last audit's queries had none, and stacks were saved only inside episodes. Every step
[now has a limit](../tests/torture/README.md). Test: `test_a_query_that_never_returns_is_reported_as_stuck_with_evidence`.

## Shards that are already in trouble

An outside check of 6eb3df9 lost acknowledged writes in two ways, after hours of this run had passed. What it could not see:

| Blind spot | Now |
|---|---|
| Each episode began on a whole shard, and seldom took more than two standbys away | Standbys leave one by one, down to the last |
| `resync` followed only damage, so it was itself the one lost disk | A command on a sound node is a fault that costs no disk, and the disk may be lost beside it |
| Recovery started every node before it asked for a write, which ends any circular wait | A calm comes first, with the faults still up |
| Each name had one process | A stray runs a copied or retired folder |
| The retention check forgot every replica's need when the members changed | It forgets only that of the replica that changed |
| Disks were slow, but always answered | They stall |

**When to strike.** The window in which a resynced node lacks saved log is the time that it takes to stream that log again.
A blow at a random time would seldom meet it, and one at a named fault point would need the engine to know its own weakness.
So the blow comes just after the node's first, second or third change of state, as its messages show it, or at a random time.

**Who says that progress is due.** The episode could, but then each story would hold its own expectation, as a script does. The judge
instead applies the table of docs/failover.md to the recorded sync set and to who had served since its last start.

**On 6eb3df9.** Each run drew from the episodes named, with `--draw`, and `--patience 15` unless it says otherwise. Seconds count from the run's
start to the first lost write or deletion, or to the end of the calm. The machine was busy, and a seed does not fix the timing.

| Fault | Harness | Seed | Drawn from | Rule | First at | Episodes that showed it |
|---|---|--:|---|---|--:|--:|
| A retired machine saves writes | ed2e5d1 | 404 | `stray*`, `rebuilt*` | `lost write` | 13 s | 2 |
| A copied folder does | The same | 404 | The same | `lost write` | 21 s | 3 |
| A resync gives up saved log | The same | 403 | `repair_of*` | `lost write` | 26 s | 2; none with seed 401 |
| A rebuilt primary releases others' log | The same | 404 | `stray*`, `rebuilt*` | `log deleted` | 59 s | 4 |
| A switchover to a new member elects another | The same | 404 | The same | `wrong successor` | 35 s | 5 |
| The last standby cannot rejoin while a commit waits | The same | 403 | `repair_of*` | `no progress` | 117 s | 1 |
| The same, returning empty | A draft of 26c71b8 | 202 | `last_pair*`, patience 20 | `no progress` | 84 s | 1 |
| An election's only partner is empty | The same | 202 | The same | `no progress` | 25 s | 5 |
| A stalled standby wins the election | 26c71b8 | 304 | `ailing*`, `rebuilt*` | `no progress` | 43 s | 1 |
| A stalled standby still hears the dead primary | 26c71b8 | 304 | The same | `no progress` | 61 s | 1 |

**Wrong guesses.** With `resync` as one command among twelve, two runs of 200 s (seeds 301 and 302) lost nothing. Under load the resync of the last
standby never ends, because of the circular wait, so one fault hid the other. The clients now rest in most of these episodes, and the repair
has an episode of its own. The first judge of progress missed the circular wait of seed 202: it counted a write that began in the calm, and was
acknowledged once the others had returned. `node replace` under the same name never showed the wrong successor, since no node had forgotten the name.

**On the mended engine.** With incarnations but before 519f70c, seeds 500 and 501 (404 s) gave only `no progress`, five times: the circular waits and the
stalls, one of them in a switchover to the stalled node. From 3fdfcd8 to 7b0f7f6, seeds 601, 602, 604, 700 and 701 gave no violation in 990 s, with 753 faults
and 163 calms in which writes had to go on.

## The torture run on e231229

`make torture ARGS="--seed N --rounds 2 --seconds 330"` on e231229, with 270 s a round under sanitizers. All eight shards
ran side by side on one 32-core virtual machine, and seconds are summed over them. No run broke a promise.

| Build | Seeds | Seconds | Acknowledged writes | Faults | Rewinds (copied pages) | Restores |
|---|---|--:|--:|--:|--:|--:|
| Release | 81010, 81020, ... 81060 | 4,188 | 655,868 | 3,907 | 448 (345) | 892 |
| Address and undefined-behaviour sanitizers | 81100 | 617 | 87,760 | 368 | 41 (31) | 105 |
| Thread sanitizer, with `tsan.supp` | 81110 | 681 | 94,060 | 194 | 30 (11) | 58 |

## The audit on e231229

`python3 -m tests.audit` on e231229, with four standbys, on virtual machines. All seven runs passed.
[The journal](bugs/audit.md#the-last-runs) has each, with its seed.

| Where | Runs | Load a second | Transactions | Faults | Changes of primary | Rewinds (copied pages) | Restores |
|---|--:|---|--:|--:|--:|--:|--:|
| 8 cores, tiny caches | 3 | 7,500 to 8,400 transfers | 13,229,936 | 358 | 274 | 64 (32) | 197 |
| 32 cores, a memory file system | 2 | 40,000 receipts | 7,473,103 | 21 | 15 | 2 (0) | 22 |
| Six machines, with power losses and partitions | 2 | 6,100 to 6,500 receipts, and 1,000 to 1,900 transfers | 4,223,736 | 89 | 39 | 20 (3) | 64 |
| Total | 7 | | 24,926,775 | 468 | 328 | 86 (35) | 283 |

The six machines ran flat out, so peak load with a machine for each node is unchecked.

## Three failures at scale, on e231229

Each has a command, `python3 -m tests.torture scale ...`, and a small form in `make test`. The clients and
the checks are those of the torture run. The figures are from one run each of e231229, on a 32-core virtual machine.

| Failure | Arguments | What ran |
|---|---|---|
| A backup misses a status page that was added during a slow checkpoint | `slow-checkpoint --seconds 300 --rate 40000` | On a primary and one standby, one backup spanned a five-minute checkpoint, and a second started from the redo pointer that it left. Meanwhile 12 million transfers (40,000 a second) wrote 5.4 GiB of log and added 461 MiB of pages. Both restored exactly |
| Stray helpers change files during a rewind | `orphans --rewinds 20` | Six forked orphans made 160,000 file operations in the data folder. The primary was deposed while its archiver hung. All 20 rewinds copied pages, and ended equal to the new primary |
| The checkpointer deadlocks with writers when too many pages are dirty | `dirty-pages --pages 100000` | Eight writers dirtied every page between two checkpoints, and again during the second. With a cache of 98 MiB, memory peaked at 436 MiB. The longest statement took 0.2 s |
| | `dirty-pages --pages 1000000` | The same on one node. With a cache of 977 MiB, memory peaked at 1,464 MiB. The longest statement took 0.3 s |

In the last two, page writes are limited to 200 MB/s, and every change is found again after a kill. The
very last needs 26 GB of disk.

## The checks of 0.3.0

All ran on one busy 32-core virtual machine. Torture runs are `make torture ARGS="--seed N --seconds 300"`, several side by side, with
their seconds summed. No run lost a saved write or gave a wrong answer.

| Check | Commit | Seeds | Seconds | Acknowledged writes | Faults | Rewinds (copied pages) | Restores | Failed |
|---|---|---|--:|--:|--:|--:|--:|---|
| Torture | 4e57f32 | 9000 to 9011 | 4,104 | 809,664 | 3,204 | 242 (172) | 573 | 9000, 9004, 9007 |
| Torture | 819792a | Those three; 9100 for 200 s with `--draw 'repair_of*'` | 1,225 | 320,670 | 1,142 | 85 (50) | 170 | 9100 |
| Torture | e53b0d7 | 9000 to 9007, for 450 s each | 3,990 | 661,415 | 2,814 | 253 (157) | 473 | None |
| Witness | 4e57f32 | 9000, `WITNESS_SECONDS=240` | | 176,057 | 71, and 7 rollbacks | 12 | 14 | None |
| Witness | 819792a | 9001, `WITNESS_SECONDS=60` | | 46,046 | 21, and 2 rollbacks | 4 | 4 | None |
| The audit's short form | 4e57f32, 819792a | 7 | | | | | | None |
| Simulation | 819792a | 31,854, from 100000 | | | | | | 101401, 102895, 126642 |

- **9000, 9004 and 9007:** `no progress`. A primary came back empty while the repository hung. It won the election, and waited for the
  archive until that answered, up to three minutes later. 819792a ranks such a node last, and gives its claim a deadline.
- **9100:** `crash`. A `backup verify` command died in the C library, as it detached a thread that was just ending. Since e53b0d7 a thread detaches only itself.
- **101401 and 102895:** `stuck`. Every standby was resynced from a primary that had a damaged page, and none could finish.
  Since 0.4.0 such a resync fails, and the standby serves again.
- **126642:** `stuck`. A backup stayed listed as running, as follows when a node dies while its clock is hours ahead. A lease from the future now counts only while it is renewed.

0.3.0 had no torture run under sanitizers, and no audit at peak load or on separate machines.
