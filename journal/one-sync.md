# One sync for a commit

## Problem

Since [a fix in 0.6.0](bugs/damaged-last-flush-passed-for-torn.md), a flush counted only after a second sync had stored its mark.
The mark matters in one case: a saver's disk is lost, and the other's log is damaged at its end. Without it, that damage passes for a torn write.

## Options

A prototype ran on three nodes with one disk, without receipts, and switched between the options at random. There were two runs.

| Option | One client's median, ms | 32 clients, thousands a second | Verdict |
|---|--:|--:|---|
| Two syncs, as in 0.6.0 | 0.97; 1.15 | 16.0; 18.9 | |
| No marks, as in 0.5.0 | 0.70; 0.78 | 24.5; 26.9 | It loses a write in silence |
| **Saved at three flushes, or at two marks** | 0.84; 0.92 | 19.4; 24.0 | Chosen |
| That, with a mark only every 10 ms | 0.93 | 24.8 | No gain shown, and a slow member would cost 10 ms |
| The same rule, with each mark written at once by a second thread | | | Reasoned only. It needs no choice of mode, but saves no sync, and the next flush may queue behind the mark |

## The rule

An election that cannot trust the primary hears both members of the sync set. So of three copies, one is left after a lost disk and a damaged tail.
A late mark goes under the next flush's sync, or alone after 1 ms, or after three marks' time if that is longer.

`tests/shard/marks.pml` fails without any one of these:

- Both marks, where there are only two copies.
- That all three copies are on members of every set that etcd may hold.
- Both marks before a swap of the set, since the swap may leave the third copy behind.

The model has no restarts and no files. Reading the code showed two more needs:

- A crash can leave a synced tail without its mark, and the node would then acknowledge it as marked. So opening writes that mark.
- A segment that is full may be recycled before a late mark arrives, which would overwrite its new header. So a flush that fills a segment marks at once.

**What is given up.** The power fails within the mark's delay, and all three copies are harmed before their nodes start again. All are damaged, or one is lost and two are damaged, or both standbys are lost and the primary is damaged.
0.6.0 reported such a loss, and it would now be silent.
In return, a lost disk and one damaged tail no longer lose the write at all.

## When marks wait

The prototype always let them wait. With one member slow or away, each commit then waits for the delay and the mark, which is worse than 0.6.0.
So the primary times how long the third copy comes after the second. Marks wait while that is less than a mark takes, and until it is half as much again.
A mark in memory files takes microseconds, so there they seldom wait. Those of standbys outside the sync set always do, since no commit needs them.

## Measured

Three nodes on one disk of a crowded machine, without receipts. One build was switched between runs of 3 s.

| | Two syncs | Late marks |
|---|--:|--:|
| One client's median, ms | 2.05; 1.89 | 1.35; 1.55 |
| 32 clients, payments a second | 7,261; 8,398 | 7,582; 10,441 |

On a quiet machine, 0.6.0 and 07fb6469 ran in turn, also for 3 s. **One client gained about a sixth in two runs of three, and 32 clients nothing beyond the spread.** The prototype had gained a fifth there.
We did not count how often marks waited there, and did not run 0.5.0.

| | 0.6.0 | 07fb6469 |
|---|--:|--:|
| One client's median, ms | 0.93; 0.93; 0.87 | 0.96; 0.76; 0.73 |
| 32 clients, payments a second | 15,327; 18,015; 16,695 | 16,852; 18,092; 17,486 |

A simulated power cut with a lost disk and a damaged tail is `Marks.ALostDiskAndADamagedTailLoseNoWriteInSilence`. It fails if two flushes may save a write.
A single node still takes three syncs: the log, its header and the mark outside its folder.
