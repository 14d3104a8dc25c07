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

## Not done

The clock starts when replay does, so a rewind's copy, a resync and a catch-up by pages are not counted. Slower writes would hardly speed those up. A new connection starts it again.
