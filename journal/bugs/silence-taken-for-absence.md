# Silence taken for absence

An outside check found these in d8d19d6, after the simulation and the torture run had passed. The tests are
`tests/cluster/test_losses.py`, `tests/shard/losses_test.cpp`, and `disasters` in the simulation and the torture run.

| Fault | What the argument assumed | Why no check saw it |
|---|---|---|
| `recover-etcd` forgot a member, and lost writes with one disk lost | "Every member must answer." The list of members came from one node's copy of the record, of which we had written that no decision about safety rests on it | Both checks recovered etcd with every node running and nobody left out, so the newest copy was always at hand |
| `recover-etcd --accept-data-loss` dropped archived commits | The election that follows a loss reads the archive. It did so under an order only, and this one is automatic | The tests of the manual had the archive no further than the survivor |
| A forced failover dropped archived commits | "Not found" means that nothing was ever archived. The archiver knew that it may mean an unmounted disk | The faults made the repository fail or hang, never vanish. One test did hide it, and relied on the fault to get an abandoned history |
| An etcd from a snapshot let two stale standbys elect | We knew, and wrote a caveat, though the archive held the proof | The simulation turned etcd back only while a node that knew better was up |
| `rollback` left a primary acknowledging | A node that does not answer is stopped | No check froze or cut off a node during a rollback |
| `rollback` destroyed unarchived commits | "The primary archives the rest of its log as it stops." It tries for three seconds, and not at all when killed | Every rollback in a test followed a clean stop with the repository up |

The common cause: the written argument covered the commands that lose nothing, and both random checks excluded the others, since
their oracle had no way to say "this much may be lost". So the code that runs on the worst day had only a test of its happy path each.
And each command had its own idea of who counts as gone. The rule is now in `shard/losses.h`.

## Choices

| Question | Options | Chosen |
|---|---|---|
| How an election notices an old etcd | Always read the archive: every failover then depends on the repository. Wait whenever two members are silent: the loss of a zone stops the shard. Stop afterwards, when the archiver objects: by then both histories have acknowledged writes | A glance of at most `failover_timeout`, only with two or more unheard, before the claim. What it saw is remembered, or one timeout among hundreds of retries would let the claim through |
| How `rollback` knows that all is archived | Pulses lag by seconds. The archive's end marker is also written at any pause. Fetching the tail from running standbys would change the documented steps | The primary writes `stopped_at` into the record as it stops. The rollback's swap then also proves that no timeline followed |
| How a lossy recovery reaches the archive | An order after the swap races with the automatic election. Deriving it from `lossy_timeline` would make an election wait for the repository after a forced failover that came to nothing | `awaits_archive` in the record |

`node remove` and `replace` refuse every holder of saved log, and `resync` takes its log from a primary, so they give up nothing.
But without a primary, removing the silent members could have made a stale record look complete, so that now makes the election's check.

## What stays

With etcd from a snapshot, all who know better down, and the archive away or without any of their writes, nothing within reach differs from an
ordinary loss of two nodes. A member that was declared lost and still runs with a partner goes on acknowledging.

## Do the checks see it?

Each part of the fix was taken out by itself, for 400 seeds of the simulation. With all in, none of 1,117 failed.

| Taken out | Seeds that fail |
|---|--:|
| An absent repository is not an empty one | 8 |
| `recover-etcd` compares the logs with the archive | 32 |
| The election's glance | 4 |
| `rollback` needs the primary's stop to be archived | 1 |

The roll call of `recover-etcd` and of `rollback` is in the command line, which the simulation does not run.
