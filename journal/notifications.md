# LISTEN and NOTIFY

Two of the six applications that we checked need them: one wakes its workers so, and the other reports the progress of its migrations.
A notification is an answer like any other, so it must not tell of a commit that a failover could take back.
The options below were weighed by argument. Only the chosen ones were built.

## Where they are kept

| Option | For | Against |
|---|---|---|
| In the log, as the stream of changes has its messages | Order and durability come for free; standbys could deliver | A new record behind the upgrade's gate, and a reader of the whole log for a few bytes. Nobody may rely on durability, since a listener that reconnects misses some in PostgreSQL too |
| One queue that all listeners scan, as in PostgreSQL | Simple | Each commit wakes every listener, whatever its channels |
| **A queue for each listener, of pointers to each transaction's messages** | A commit touches only those who listen | The senders' commits pass one mutex |

That mutex covers the commit's place in the log, and not its wait for a standby, so such commits still share their flushes.
PostgreSQL holds its lock through the flush. A session that never used the feature pays one test of a pointer.

A transaction that only notifies takes an id and logs a commit. Without that, a deposed primary would report success and deliver.

## A listener that does not read

PostgreSQL keeps 8 GB on disk, and then fails the senders' commits. A payment should not fail for a stuck worker. Skipping messages
silently would leave jobs lying. So the slowest listener is closed, which every client must already handle.

## Waking a session that waits for its socket

Polling would add its interval to each delivery. A read that can be interrupted would have to be built four times: for io_uring, threads, TLS
and the simulator. A stream already allows one writer beside its reader, so a session that listens gets a second light task, which may
write only while the first one waits between transactions.
