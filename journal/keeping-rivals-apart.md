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

Those were searched before notices kept each giver, and before [the look for a lone rival](bugs/standbys-elected-behind-a-lone-primary.md). These were searched after, and lost nothing either:

| Members | Other bounds | Millions of states |
|---|---|--:|
| 3 | One candidate, no restart, a declared loss, the primary removes both standbys | 3.2 |
| 3 | One candidate, no restart, a fourth member that no standby hears of | 1.5 |
| 4 | One candidate | 9.9 |
| 4 | Two claims by either of two nodes, no restart, no change | 4.8 |
| 4 | One candidate, no restart, a removal | 23.6 |
| 3 | One address of etcd; two claims, by either of two nodes | 12.7 |
| 3 | One address; a declared loss | 0.6 |
| 3 | One address; one candidate, a fourth member is added | 5.1 |
| 4 | One address; one candidate | 1.2 |

So a shard with one address of etcd is safe without the notices of elections and seats, though its etcd goes back. It pays by waiting whenever there are two suspects.

A removal together with an older disk lost a write in the model, [until a removal stopped excusing restarts](bugs/a-late-removal-excused-an-older-disk.md). The model's repository always answers.

The tests run smaller searches, and leave out each safeguard in turn. Leaving out the suspicion of removed members loses a write only after 3.4 million states, so they skip that one.
The model has no zones, rollbacks, winners that start alone or older releases, and nothing happens within one round of questions. It has no etcd of which only a part ran on.

## The simulation

`tideline-simulate --rivals` runs real nodes under the rule. Two shards in three have an etcd of three members, and so give notices. Each fix was taken out in turn, for seeds 1 to 24, which the tests run:

| Taken out | Seeds that failed | For example |
|---|--:|---|
| The primary's look for rivals, which [a late acknowledgement](bugs/a-late-answer-revived-a-primary.md) made 0.5.0 skip | 8 | Seed 17: "n1 has transfer 72 in the place of 74, which was acknowledged or shown" |
| The look for a lone rival | 8 | Seed 4: "the primary has transfer 56 in the place of 52" |
| Ending a wait for the repository when a far member answers | 2 | Seed 5: "no failover within 8 s" |
| Excusing the notice of another process that answers | 4 | Seed 9: "no failover within 40 s" |

The first was `RecordKeeper::check` returning at once; 0.5.0's watch was not put back. Most of its failures are stale reads of a primary, which clients notice before the loss.
The last was not found at first. The act had etcd refuse claims for a while, but then the second candidate sees the first one's notice, and never gives its own.

## Wrong guesses

- **One proof before the swap is enough.** A primary can stall after it, be deposed, and have its swap land once etcd has gone back. Hence the second look, and `confirmed`.
- **A candidate whose claim etcd has forgotten is harmless.** The model had it win afterwards, and cut a saved write from a follower. It now reads its claim again after the fence.
- **A candidate that vouches alone need fence nobody.** The same happened. It now fences a second member.
- **A shard of four that has just lost a member can elect like one of three.** The model let an earlier swap land that seated the removed node. Such an election now gives notice too.
- **Any notice of a process is its own.** One of a later epoch hid a rival's. Only the one of the record in question is.
- **Every shard can afford notices.** The torture run demands writes from two of five nodes while the repository is away, and got none. Both cannot be had: if two can change roles without a trace, the other three cannot elect
  while a member of etcd is down. With several members of etcd the second matters more, since that is the loss of a zone. With one outside member it cannot happen, so such a shard gives no notices.
  The torture run has such an etcd, so only the tests with several machines exercise those notices on real processes.

## What it costs

An election has two more rounds of questions, one more read of etcd, and with four members or more one synced write on each. A change of the sync set has two more rounds. Each is followed by one more swap, which nobody waits for.
The time was not measured, since the machine was crowded.

## Waits that are forced

Each row has two runs, in which the nodes that answer have the same memory, disks and answers from etcd and the repository. In the first, going on is right. In the second it loses a saved write,
which was not archived yet. The second differs only in how long those nodes were stalled or cut off, which is what 0.5.0 went by.

| The nodes see | The other run |
|---|---|
| Both standbys of three are silent, and etcd has restarted. `node remove` is refused | They elected and saved a write. etcd restarted on a snapshot. A removal gives up one disk, but the write is on the other too |
| The same, or three silent members of more, with only one member of etcd down | That member and a second stored the election. It returned on an older disk, outvoted the second together with a third that lagged, and stopped |
| Three of five are silent, with the sync set, and etcd has restarted. The repository answers | They elected, and were their own three witnesses |
| Both synchronous standbys of five are silent, etcd has restarted, and the repository is away | They elected, with the repository as their witness |
| Both standbys of the other zone are silent, and an etcd of one address has restarted | One won alone, and removed the first zone, with the other as its witness. With several addresses the repository would show that, and the shard goes on |
| All nodes and etcd have restarted, and one member is silent. The repository answers | That member [took over](bugs/a-left-out-region-took-writes.md) with `recover-etcd` and a repository of its own |
| Two members are silent, and all the other machines have restarted | The two elected, with a third as their witness, which is back on an older disk |
| A primary has one standby silent, and the other's machine has restarted with its etcd | They elected, and the one that is back has an older disk |
| A primary without a sync set has restarted with its etcd, and a member is silent | That member joined the set and saved a write. The primary is back on an older disk |
| The primary is silent, most of etcd has restarted, and the repository is away | It removed the standbys, or added a member, with the repository as its witness |

Some of the second runs exist only because the manual lets a minority go on while etcd is sound. Majorities would end the fourth and fifth waits, and in return stop the last two of five nodes every time, and not only after a restart of etcd.

One wait is a choice. With several members of etcd, two running nodes change roles only with the repository. If they could without, the other three could not elect while a member of etcd is down.

## What is left

- The members change while no standby answers, and etcd forgets it. If then the repository is away, and the primary's whole machine has gone back, or is declared lost, or most of etcd ran on, the standbys elect without the later writes.
  For them that is the same run as a power cut, or the loss of one machine, during an outage of the repository. A wait would close it, but the manual promises that those go on.
  So would refusing every change of members that no standby hears of, but then a primary could never go on after the loss of both standbys. [Both were tried](bugs/a-forgotten-change-of-members.md). 0.7.0 closes it with [an old witness](a-forgotten-newcomer.md).
- While a member runs 0.5.0, that one still goes by its watch.
