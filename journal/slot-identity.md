# How a subscriber knows a shard's slot

**The problem.** A publisher restarted, and its subscriber followed timeline 2. The publisher's machine went back to a snapshot of timeline 1, its repository was lost, and the loss was accepted.
That began another timeline 2. The slot was made again there, and passed the subscriber's test, "not of a later timeline than I have followed". The subscriber kept a lost payment and skipped a new one, with no error. A script showed it in four runs of four.

Two more ways had one cause, that a subscription without a stored number took any slot for its own. It had none if it was created disabled through a standby that lagged, or had not streamed since 0.5.0.

## Options

| Option | Why not, or why |
|---|---|
| A random id for each slot | It needs a new version of the slot's record, which 0.6.0 must not meet. Old slots have none. A subscription could no longer move to another slot |
| Store which timeline wrote the subscriber's position, and ask the publisher's history | The most direct. But a standby's stream outlasts its timeline, and the protocol has no message that would tell the subscriber |
| Store one timeline, and ask whether any loss came after it | The record forgets its losses when etcd is lost. A slot's own mark of loss is in the database |
| Store ids of timelines, and require that the slot has lived through one of them | Chosen. Every slot's record has always had its timeline's random id |

Two ids are stored. The slot's own lets it pass on a standby that lacks the newest timeline, and after that timeline was abandoned. The newest lets a subscription move to a younger slot, as it could before.
They take a list in the progress record that the stream's entry left empty. 0.6.0 copies that list without reading it, so there is no new version.

The first plan stored the newest id as soon as the check had passed. That is wrong: a standby may know the timeline after a loss, and still show the lost slot as sound. The id is stored only once the primary has granted the slot.

`CREATE SUBSCRIPTION` waits until its node shows the new slot. After ten seconds it drops the slot, and fails.

## Subscriptions without an id

Nothing can tell whether they followed the publisher before a loss or after it, so they get an id only where that does not matter.

| It has | It goes on if | Cost |
|---|---|---|
| A number, from 0.6.0 | The slot's number is no later, and the publisher never accepted a loss. A rollback uses no number again | A sound subscription to a shard that once accepted a loss stops at the upgrade. The error says how to keep its rows |
| Nothing, from 0.5.0 | The publisher has had no loss or rollback | The same, for rollbacks too |

A publisher of 0.5.0 tells nothing, and is refused. One of 0.6.0 tells only numbers, and is checked by them until it is upgraded.

## Checked

`tests/shard/slots.pml` has three positions, four timelines, and a slot that may be made again at any step. It finds a difference when the ids, the wait for the grant, or the question about losses is left out. Each search takes about two seconds.

The other numbers of timelines in `src/changes` are sound, by reading. A slot's and a holder's are compared with those of the primary whose database holds them, and numbers rise within one history. PostgreSQL's are backed by asking for the last commit again.
