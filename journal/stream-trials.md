# Trials of the stream of changes

Someone who had written none of it followed the manual, with a reader of `pgoutput` and a checker of their own.
No run showed a gap, a reordering, a partial or discarded transaction, a wrong value, or a row outside a filter. Other promises were broken.

## What was wrong

| Fault | Cause | Fix |
|---|---|---|
| Confirmed commits came again without a crash: 19 in 12 switchovers, and 8 in 20 reconnections. Now none | The session ended before it read the last confirmations. And a standby gave up a release that no primary took | It reads what has arrived, asks for a last word before a switchover, and the node repeats the release |
| An abandoned timeline that let no client in lost every slot | The claim counts as lossy | The record also keeps the loss before it, which is what slots go by |
| Expiry removed log that a new slot needed | The pulse did not know the slot yet, for up to a minute | The pulse of an upgraded shard covers later slots too, and a creation waits for a pulse that covers it |
| An idle shard committed every 10 s for each consumer | Storing progress made log, which was then confirmed | Such progress is kept in the primary's memory |
| `tideline log` filled with slots' progress | | It and `discarded` [leave those out](#which-commits-lists-leave-out). Creations and drops of slots still show |
| A misspelt publication gave an empty stream without a word | | A warning |

## Options and wrong guesses

- Reading the leftovers did nothing at first, since a failed write also shut the socket's reads.
- Having the session itself repeat its release would hold up a node that stops. Not built.
- Never reporting idle progress would hang those who wait until `confirmed_flush_lsn` reaches `pg_current_wal_lsn()`. So the primary shows it.
- A field for real losses would have to be set by every cause of one. The field for harmless ones errs towards a lost slot.
  Positions in an abandoned timeline are used again, so a keepalive names one in a new timeline only after its primary has renewed the lease. No test reaches that guard.
- Covering later slots on every shard would delay all expiry by a pulse. What remains is an expiry that begins before the creation is answered, within one pulse of the shard's upgrade. Missing log is then an error, not a gap.
  New shards later began as upgraded, for the sake of [frames](frames-and-runs.md), and that delay then came to all of them: a test of expiry failed 14 times in 16. So the cover now begins with a primary's first slot or published change.
  Until then a new slot starts at the log's end, and needs no older log.

## Under faults

Three nodes took about 60 payments a second. Each inserted a row with a receipt of up to 9 KB, updated an uneven choice of accounts, and took the next number of a counter, which shows gaps and order.
Some had a savepoint that was rolled back, or were rolled back whole. A PostgreSQL 18 subscriber, `pg_recvlogical` and two clients of psycopg2, one of which named no position, followed them.

The 100 faults were 9 each of: a killed primary, a killed standby, a power loss of the primary, one of all nodes, a cut primary, a cut standby, cut consumers, a primary that died ahead of the others,
a schema change and a switchover; 8 pauses of the primary; and 2 absences, with a backup and an expiry, until no node had the log.

| Run | Build | Payments | Result |
|---|---|---|---|
| 1 | Before the fixes | | Stopped after 50 faults, unchecked. The subscriber had never connected, through a mistake in the script |
| 2 | Before | 19,631 | All four copies equal the shard. But the old primaries only cut their logs, so later runs overflow their caches first |
| 3 | With all but the warning | 19,042 | All equal, with 9 rewinds and 64 timelines |
| 4 | With all fixes | 20,253 | All equal, with 9 rewinds and 63 timelines |

The client that named its position saw nothing twice. The others saw commits again around crashes and cuts, as the manual says, and always the same ones.

## Other runs

- Random statements on six tables, with every replica identity but `NOTHING`: upserts, moved keys, large values, cascades, `COPY`, `TRUNCATE`, savepoints, `EXCEPTION` blocks, functions that write, schema changes, and in the second run a trigger.
  Meanwhile a publication and two slots were made, on any node, and the first copy with its stream had to equal the second. All 103 rounds did, over 193,489 changes.
- These held: rights, a filter with a column list, keys of eight types, a writer with an old snapshot, a restore to an idle time, and a second reader through three failovers.
  That script stopped three times on refusals that were right: `CREATEROLE`, `CREATE TABLE AS`, and 40001 for a writer whose snapshot was older than a change of its table.

## Which commits lists leave out

The first fix hid every commit with an empty summary. The test of a week's archive then timed out, since `tideline log` searched all of it for a commit to show. That also hid commits which 0.4.0 listed.
Now a slot's progress has a summary of its own, and only that one is left out.
