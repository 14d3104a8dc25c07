# The old site: its fence, a planned move, and its return

A promoted follower and the shard that it followed share only repositories. The old one had to stop, keep out of the new history, and come back without a new copy.

## The fence

The first three options were judged by reading, and not built.

| Option | Result |
|---|---|
| The claim alone | It keeps the old archiver out, but stops no client. The old site's pulses then raise a conflict, which blocks the new site's expiry |
| A fence that names the promotion's timeline, and stops all that do not descend from it | The new shard would fence itself by a rollback to before its promotion |
| The new site calls the old one's nodes | Each site needs the other's addresses and secrets |
| **Timeline numbers leap by a million; the fence is one object for each leap** | Chosen. One request a pulse finds it, and every rule that compares timelines already prefers the new site, however often the old one has failed over |

Three old paths needed closing. A forced failover, a rollback and `recover-etcd` each number their timeline past the archive's newest, which would have carried the old site over the fence.
All three read the archive through `own_archive`, which now refuses a later term's. Notices hold generations of one etcd's record, so each term has its own.

## A planned move

It is the same promotion. The old primary drains its archive, ends its shard with one swap, and leaves an answer beside the fence. `--planned` only insists on that answer.
So an unplanned promotion also loses nothing if the old primary proves to be alive. The price is 4 s of waiting when it is dead, which is nearly all of the outage below.

One early run got no answer. The swap ends the primary's own turn, and was made under that turn's stop, so a read of the record that overtook etcd's reply made it look failed.
That cause was found by reading, not reproduced. The primary now knows its swap by the claim's id, and twenty runs of the tests passed.

The first design had no way on if the follower was lost between its fence and its promotion. `promote` at the fenced site now begins a later term.

## The return

Each node runs the existing rewind, with pages of the fork from the repository. A leader that stages pages for the others, as in a rollback, would read the repository once, but a following shard has no leader.
The usual list of discarded rows replays onto the node's own pages. Here those may be checkpointed far past the commits, and the log deleted. So it replays onto the pages of the fork, with log from either repository.

## Figures

`bench/regions.py`: the `ledger` workload on 100,000 accounts with 16 clients, in memory. Six nodes, two of etcd, two of MinIO, the relays of 40 ms and the clients shared four cores of a crowded machine. One run at each rate.

| Payments a second | 1,000 | 3,000 | 8,000 | Target |
|---|--:|--:|--:|---|
| The follower's lag, median and worst | 0.7, 1.1 s | 0.8, 1.3 s | 0.8, 1.3 s | 3 s at 20,000 |
| The loss of a site, until a write | 4.2 s | 4.2 s | 4.2 s | 10 s |
| Acknowledged payments that the new site lacks | 432 | 2,083 | 2,563 | Those of its lag |
| Of those, not listed with their amounts | 0 | 0 | 0 | 0 |
| Load that the old site missed | 3 s | 6 s | 6 s | |
| Its return, from the start of its processes | 5.8 s | 7.1 s | 7.8 s | |
| The pause in a planned move | 0.6 s | 0.8 s | 0.9 s | 5 s |
| Payments lost in it | 0 | 0 | 0 | 0 |
| Top rate alone; with the second repository and the follower | 11,851; 15,607 | 21,711; 19,478 | 20,302; 16,133 | 5% less |
| The primary's processor time for a payment, likewise | 92; 78 µs | 76; 75 µs | 86; 93 µs | |

20,000 a second was not tried: it is the top rate of those cores. The cost to the primary is not settled either, since the follower took its share of the same cores, and the noise is larger than 5%.
Much of the return is a fixed time, which was not traced. A node whose redo pointer is past the fork reads all its page versions, which grows with the database.
