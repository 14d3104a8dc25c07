# A deadline for a rejoin

## Problem

A rejoin takes *gap ÷ (intake − rate of log)*. [Flow control](flow-control.md) excuses a standby that returns, so flat out nothing bounded that. One run of 0.6.0 took 87 s, and a standby that is slower than the log never catches up.

## Options

| Option | Verdict |
|---|---|
| A fixed share of the clients' rate | An earlier trial, with one core for the node: 34 and 38 s with no share, 40 and 25 s with a quarter, 16 and 18 s with half. A small share bounds nothing, and a large one makes every rejoin cost the payers |
| Count the node in flow control at once | Reasoned only. That wants it within seconds of the log, so it would halve the rate for every rejoin |
| **Hold the log to *intake − gap ÷ time left*** | Chosen. It costs nothing while the node is in time anyway, and otherwise the least that meets the deadline |

It aims at four fifths of the deadline, and measures for the first tenth. With the default of five minutes, a rejoin of under 30 s is never slowed.

## The floor

Three limits keep a slow node from hurting the payers.

- Writes keep half of the highest average rate since the node returned. Half is where flow control already draws its line. It is the highest rate, since a floor that followed the held rate would sink with it.
- Writes keep a quarter of the node's intake. Without that, a nearly idle shard with a huge gap would be halved to gain a fraction of a per cent, and could not rise again.
- Nothing is held back unless the node would be whole within twice the deadline at the floor. So payers never wait for longer than that.

The price of the last is that a node which needs three deadlines gets no help, and may never catch up. `status` says so, and the operator can raise the deadline.

## Wrong guesses

- **The rejoin ends when the node serves.** A node that has caught up may wait for etcd before it serves. Its intake then equals the rate of log, so the rule would have held writes back, the intake would have followed, and the rate would have sunk to the floor. It now ends when replay is prompt.
- **The table of progress knows who limps.** It counts a node that is merely overloaded, and one that replays flat out is just that. The rule asks for a true limp.

Both were found by reading, before a run showed them.

## Measured

**The rule closed most of the gap, but missed its deadline, and the standby then fell behind again.** In 0.6.0 the gap only grew.

The [shard and load](carrying-the-body-check.md#method) ran flat out, with the primary on 7 cores. A standby was frozen for 10 s, and returned on one core. b20955b7 had `rejoin_deadline=40s`.
Caught up meant under 150 MB behind, and no run got there. Runs ended at 70 s, or for 0.6.0 when 95 GB of memory was full. All answers were right, and all nodes' pages were equal afterwards.

| Run | Payments a second: before; during | GB behind, every 10 s | At the end | Writes were held |
|---|--:|---|--:|--:|
| 0.6.0 | 52,774; 44,704 | 4.5, 5.4, 5.9, 6.8, 8.2, 9.9, 11.0 | 11.3 at 67 s | Never |
| 0.6.0 | 57,705; 52,849 | 4.9, 6.3, 7.0, 7.8, 8.7, 9.2 | 9.7 at 57 s | Never |
| 0.6.0 | 52,106; 46,215 | 4.4, 5.9, 6.5, 7.5, 8.5, 9.4, 10.2 | 10.8 at 69 s | Never |
| b20955b7 | 55,144; 37,500 | 4.7, 6.7, 6.0, 4.3, 2.7, 1.2, 0.9 | 2.3 at 70 s | 15 to 56 s |
| b20955b7 | 51,542; 37,576 | 4.4, 5.8, 4.3, 2.7, 1.0, 0.7, 1.5 | 2.2 at 71 s | 11 to 43 s |
| b20955b7 | 52,128; 38,272 | 4.4, 5.8, 4.7, 3.3, 2.0, 0.3, 1.7 | 3.1 at 71 s | 12 to 49 s |

While writes were held, they ran at the floor of 24,000 to 28,000 a second, and `status` called the rejoin late in each run. Once the hold ended, the full rate returned, which one core cannot replay.
Flow control did not take over. It excused a returning standby until that was within half a second, and the hold ends at one second.
It now counts a standby as soon as that is current, and a unit test shows the difference. The runs above are from before that change. These timed it by itself, in turn:

| | The hold ended after, s | Flow control took over | GB behind at 70 s | Payments a second meanwhile |
|---|--:|---|--:|--:|
| Before | 45; never held; 41 | Never | 1.7; 12.2 at 57 s; 3.5 | 34,500; 48,000; 42,200 |
| 6cde67a3 | 36; 40; 42 | At once in each run, but only until 60 s in the first | 2.3; 1.4; 1.4 | 37,800; 38,600; 40,800 |

So it took about 40 s, which is what the floor allowed, and `status` called it late in every run. A standby that is this weak then stays a few seconds behind, as flow control allows.
Only the simulator and the unit tests show a deadline that is met with room to spare.
On a slower core the standby replayed about half as fast as the log grew, so nothing was held for it, and `status` called it late.

## Not done

The rule has since been [extended to a node with a gap](filling-a-gap.md#the-failed-drill).

The clock starts when replay does, so a rewind's copy, a resync and a catch-up by pages are not counted. Slower writes would hardly speed those up. A new connection starts it again.

Flow control gives up on a standby that would halve the rate, and takes that rate from when the standby fell behind. By reading, if the load has risen since, payers can lose more than half.
