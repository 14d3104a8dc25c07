# Flow control, and one table of progress

## The problem

0.3.0 took all that its primary could do. With replay slowed on both standbys they fell behind for as long as that lasted, and
a failover waited for all of it. On five machines flat out, a standby was 5.5 s behind after 20 s, and the archive 16 s.

## One table

The sync set, the routes, the archiver, copy sources, a switchover and a limping primary's relief each had their own test of "does it
keep up?": five lengths of time and three amounts of log. `replication/progress.h` now has one limit, `failover_timeout`, with its
half for silence and its quarter for taking on a job. Others learn the verdict from the primary's report. Amounts of log were the wrong
unit: 64 MiB is a fifth of a second at peak, and an hour on a quiet shard. An election still ranks by bytes, since the table dies with the primary.

## Options

| Option | Verdict |
|---|---|
| A window: stop when the slowest is so many bytes behind | Reasoned only. The archive moves by 8 to 200 MB at a time and a checkpoint by 230, so all clients would stop and start together |
| A quota for each second, as in MySQL's Group Replication | Reasoned only. It is spent early in the second, and the rest is a stall |
| A rate of log, and evenly spaced turns (chosen) | Each transaction waits about *clients ÷ rate*, which a closed loop of clients would wait somewhere anyway |

A consumer that is behind has been busy, so its speed is its capacity. The limit is that speed, a little more while its backlog is under
its allowance and a little less above. There is no limit until it has been behind for half of its allowance.

| Consumer | May always be behind by | Allowance | Not counted |
|---|---|--:|---|
| Replay on the best standby | 2 MiB | 0.5 s | If away, limping or stuck |
| Replay on the others | 2 MiB | 4 s | Also if under half of the rate |
| The primary's checkpoints | Five quarters of `redo_distance` | 4 s | If stuck |
| The archive | The 256 MiB that it uploads at once; [now the room that is left](archive-beside-runs.md) | 1 s | If failing, or under half of the rate |

A standby's checkpoints hold its replay back, so they need no row; they had one until `5ef97f5`.
Four seconds outlast the 1.5 s in which a node finds that it limps, so a limp never reaches the clients. The first column stops a
spiral: a distant repository is behind by its latency, and holding writes back would only lower its speed in turn.

**"Slow" and "all that it can carry" look alike.** We draw the line at half. A repository that carries 60% of the load slows the
payments to that; one that carries 40% does not, and the log piles up until writes are refused.

## Wrong guesses

- **Speed is the bytes of the last window.** A checkpoint's steps are as long as that window. In the model the limit swung between 34 and
  300 MB/s around a capacity of 100. Speed now counts from one move to another.
- **A backlog should be worked off briskly.** After the archive changed hands it was faster than the log, yet far behind, and writers were held
  to 25 MB/s. Only the successor and the primary's checkpoints now get a brisk correction.
- **The log's rate over the same quarter second is the demand.** After a lost packet both had stalled, and the limit came out at 2.4 MB/s of
  110. Its turns then outlasted the stall. Demand is now also taken over two seconds, and lifting the limit frees all who wait.

## Results

Three nodes on one machine, 4,000 payments a second offered, and both standbys' replay crowded onto one processor for 25 s:

| | To replay | A new primary after | Payments a second |
|---|--:|--:|--:|
| 0.3.0 | 375 MiB | 17.6 s | 4,000 |
| With flow control, two runs | 7 and 19 MiB | 0.6 and 1.0 s | 1,700 and 3,600 |

[Five machines](order-on-links.md), 256 clients flat out for 25 s. The rate owes more to cheaper pages and new routes than to anything here.

| | A second | Best standby behind | Worst | Archive |
|---|--:|--:|--:|--:|
| 0.3.0 | 14,900 | 0.9 s | 9.9 s | 12.4 s |
| Run 1 | 27,200 | 0.4 s | 0.8 s | 6.6 s |
| Run 2, with the archive 22 s behind at its start | 22,700 | 0.5 s | 3.5 s | 37.9 s |
| Run 3 | 20,600 | 0.7 s | 20.4 s | 16.5 s |

**Run 3 showed a defect, [since cured](#standbys-that-starved).** Three standbys fell behind together, and all drew on the one that had not, whose link gave them 50 MB/s each. The primary's
link had room. Being under half of the rate, they were excused, and were 65 s behind in the end. A crash then took 11 s, since a successor needs a partner. Counting the
second-best standby too would only have pinned the shard at 50 MB/s; the routes first had to let them draw on the primary.

**The archive's 3 s is missed when the duty moves.** A slow holder is replaced only after four or five seconds, and its uploads are dropped. The archive is
then excused until it has caught up. Handing over with the old holder's uploads still running is the next thing to try.

**One weak standby slows all.** In run 2 a standby on a lossy link held 165 MB/s to 112 while another rejoined, and p99 was 1.1 s. That is the rule as chosen.

The simulation reaches a limit in only 3 seeds of 200, with a predicament made for it; `tests/shard/flow_test.cpp` has the law.

## Standbys that starved

A standby that was far behind drew only on those that were not, and yielded to commits. With one of those left, three shared its link, and
nothing ever changed that. 5cd8106 has three changes:

- One that has not gained for a second, and neither hangs nor limps, also draws on the primary, and on laggards that are 128 MiB ahead of it.
- It then keeps 64 ms of log in flight, not 16. So commits give way a little even to one that flow control excuses.
- The second best of three or more standbys is waited for, however slow. No single fault can slow that one. One that was away or limps is not among them.

Five machines flat out, with three standbys stopped for a while. One run each; the changes were not measured apart.

| | Stopped for | Worst standby behind, every 10 s | A second | p99, ms | After a crash, all commit within |
|---|--:|---|--:|--:|--:|
| Before | 2 s | 0.4, 8.5, 13.7, 19.4, then 22.5 s | 21,700 | 199 | 0.8 s |
| After | 2 s | 0.6, 0.9, 0.6, 0.5; at worst 4.2 s | 22,100 | 211 | 0.8 s |
| After | 12 s | 0.5, 15.4, 1.5, 0.5, 0.7, 0.4 | 18,900 | 237 | 0.9 s |
| After | Not stopped | 0.6, 0.7, 0.3, 0.3 | 21,700 | 184 | 0.9 s |

Catching up after 12 s cost the clients half of their rate for five seconds. That run also has one reading of 7 s for the best standby, which we did not trace.
The third change has only the model's tests, since standbys that were stopped count as away.

We did not lift the excuse for every standby that had kept up: one slow link that is not found to limp would then set everybody's pace. So one or two of four
that carry under half of the rate from all sources together still fall behind. The sync set is whole then. Nor does the primary help every laggard at once,
which [cost commits](mesh.md#catching-up) whenever a standby limped.

A second reading of shares, late fetches, turns and the room report against I8 to I12 found no fault. The tests of a garbling feeder had come to
speak only 0.3.0's protocol, so subscriptions now have their own.
