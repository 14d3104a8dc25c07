# Keeping rivals apart without a clock

**The problem.** A primary alone may replace its sync set, and that set alone may replace the primary. Only etcd orders the two, and etcd can go back in time.
0.5.0 guessed from pauses whether it had. The outside check of members lost payments in three ways: by [a removal](bugs/a-removal-ended-an-elections-doubt.md),
by [a late acknowledgement](bugs/a-late-answer-revived-a-primary.md), and by [a quick return of etcd](bugs/etcd-went-back-within-five-seconds.md).
The rule that replaced the guess is in [the shard's README](../src/shard/README.md#etcd-may-forget-a-rival).

## Options

| Option | Outcome |
|---|---|
| Mend the watch: stamp answers with a ticket, and shorten the gap | Not built. Some gap is always short enough |
| A majority of members stores and reads a notice before every change, and etcd's word counts for nothing | Not built. The last two of five nodes could no longer go on, nor could a primary remove two dead standbys, though etcd never stopped. The manual promises both, and the simulator demands the first |
| Move the record into the members | Not built. It has the same majorities |
| Count suspects, with notices, and believe etcd while all its processes run on | Chosen. It needs no clock, and most of its waits begin only with a restart of etcd |

So the note of etcd's processes stays. It rests on an assumption that the guarantees already made: no machine is put back with its memory.
Since a minority may then change roles, the repository is the witness that a later majority must ask. With majorities alone, two dead nodes of five would not need it.

Gone are the watch, the measure of suspensions, two of the five grades of doubt, the retraction of notices, and the guesses about which machines run etcd.

## The model

`tests/shard/rivals.pml` lets etcd return to any record that it has held, lets swaps land late, and gives one node an older disk. With 0.5.0's rule and its assumed timing it loses nothing.
It finds each of the three losses once that one's cause is added. It is a simplification of that rule, without the repository.

Unless a row says otherwise, a search has one claim, one change of the sync set, one restart and one return of etcd. None of these lost a write. They stored states as hashes of 64 bits.

| Members | Other bounds | Millions of states |
|---|---|--:|
| 3 | | 0.6 |
| 3 | A declared loss | 3.2 |
| 3 | Two claims, by either of two nodes | 21.0 |
| 3 | One candidate, two returns, a confirmation | 3.6 |
| 3 | One candidate, a fourth member is added | 16.7 |
| 4 | One candidate | 10.0 |
| 4 | One candidate, no restart, a removal | 21.0 |
| 4 | One candidate, no restart, a declared loss | 3.4 |
| 5 | One candidate, no restart | 16.0 |

The tests run smaller searches, and leave out each safeguard in turn. Leaving out the suspicion of removed members loses a write only after 3.4 million states, so they skip that one.
The model has no zones, rollbacks, empty sync sets or older releases, and nothing happens within one round of questions. It has no etcd of which only a part ran on.

## Wrong guesses

- **One proof before the swap is enough.** A primary can stall after it, be deposed, and have its swap land once etcd has gone back. Hence the second look, and `confirmed`.
- **A candidate whose claim etcd has forgotten is harmless.** The model had it win afterwards, and cut a saved write from a follower. It now reads its claim again after the fence.
- **A candidate that vouches alone need fence nobody.** The same happened. It now fences a second member.
- **A shard of four that has just lost a member can elect like one of three.** The model let an earlier swap land that seated the removed node. Such an election now gives notice too.
- **Any notice of a process is its own.** One of a later epoch hid a rival's. Only the one of the record in question is.
- **Every shard can afford notices.** The torture run demands writes from two of five nodes while the repository is away, and got none. Both cannot be had: if two can change roles without a trace, the other three cannot elect
  while a member of etcd is down. With several members of etcd the second matters more, since that is the loss of a zone. With one outside member it cannot happen, so such a shard gives no notices.
  The torture run has such an etcd, so only the tests with several machines exercise notices on real processes.

## What it costs

An election has two more rounds of questions, one more read of etcd, and with four members or more one synced write on each. A change of the sync set has two more rounds. Each is followed by one more swap, which nobody waits for.
The time was not measured, since the machine was crowded.

These went on in 0.5.0, and now wait:

- etcd has several members, fewer than three nodes run, the repository is away, and a shard of four or more must elect, or a node from outside the sync set must join it.
- A member of etcd is down or has just restarted, and there are three suspects, or two without the repository.
- [All nodes and etcd restart, and a member stays away.](bugs/a-left-out-region-took-writes.md)

## What is left

- A member that is added, or a last standby that is removed, while no standby answers leaves no trace on them. If etcd then forgets it, they can elect without the later writes.
  Refusing the addition would only push an operator to the removal, which saves on one disk. Closing it needs the repository in every failover.
- While a member runs 0.5.0, that one still goes by its watch.
