# The busiest account, with a distant standby

Each answer waits for a standby. A payment that takes a round trip for each statement holds its rows through those waits, and the next holder of a row
also waits until the last one's commit is saved. With the standby 1 ms away, one busy payee limits the whole shard.

## Measured

The `ledger` workload: 100,000 accounts with Zipf payees, through `pgbench -M prepared`. One synchronous standby was behind a relay that adds 1 ms to the round trip.
Servers, relay and clients shared four cores of a machine with a load of about 70, with data in `/dev/shm`. Runs of 4 s were taken in turn, in two series of three. The books balanced after each series.

| Payments a second | Clients | First series | Second series | Times PostgreSQL |
|---|--:|---|---|---|
| PostgreSQL 18, step by step | 64 | 2,956; 2,570; 2,494 | 3,216; 2,670; 2,795 | |
| The default: the proof is asked for before the lock, and travels meanwhile | 64 | 3,936; 3,940; 4,050 | 4,814; 4,245; 4,204 | 1.3 to 1.6 |
| The proof is also awaited before the lock | 64 | 4,359; 3,917; 4,364 | | 1.5 to 1.7 |
| `tideline.confirm = 'commit'` | 64 | 10,253; 10,246; 11,284 | 10,716; 13,696; 10,191 | 3.3 to 5.1 |
| PostgreSQL 18, by a function | 128 | 2,574; 2,549; 2,571 | 2,317; 2,927; 3,241 | |
| By a function | 128 | 24,670; 22,840; 25,115 | 23,168; 24,773; 26,574 | 8.2 to 10.0 |

The targets were 3 times with `commit`, which is met, and 10 times by a function, which is not met here. It was not tried on more cores.

## Awaiting the proof before the lock was not kept

It frees the statement's own row of one wait, but not the rows that are already held, and on a busy row the wait for the last commit remains.
It gained between nothing and 11%. And it would cost a round trip, under locks, to a client that reads and then sends its writes together with `COMMIT`,
since the session does not know at the first write that a commit follows. [The trial](prototypes/proof-before-lock.patch) is a few lines.

## What `commit` exempts

[Early answers](bugs/receipts-left-before-their-proof.md) were once the default, and broke the promise. So a session must ask for them, and the gate stays closed for all else:
a transaction that has not written, news of an advisory lock, and any output that holds the end of a transaction, even if the next has already written.
What was not proved stays owed, so `ROLLBACK` and an error that ends the transaction wait too.

## Reading one's own write

`pg_current_wal_lsn()` gave the saved position. Sent in the same round trip as `COMMIT`, that lay before the commit, so a standby that had reached it could still lack the write.
It now covers all that the session has seen or committed, which is saved by the time that the answer leaves.
PostgreSQL 18 has no function that waits for a position, so ours has a name of its own.
