# Payments between shards

**The problem.** The manual had no way to pay an account on another shard.

| Option | Outcome |
|---|---|
| Two-phase commit | It holds the busiest account through two durable writes. Imitated by a pause of 1 ms before `COMMIT`, it took 6,000 payments a second to 2,000. It does not survive one shard's rollback either, so reconciling is needed anyway |
| An outbox table for each receiver | It works, but each new shard changes every schema, and each function needs dynamic SQL |
| **One outbox, with a row filter for each receiver** | Chosen. Filtering and sending take under 2% of the sender's time |

[The manual](../docs/between-shards.md) has the result. One case needs care: a receiver that was rolled back may get a refunded payment again before anyone reconciles, and credit it. Putting the refund back then takes that credit away.

## What sending costs

`bench/between_shards.py`: `receipts`, with a quarter of the payments sent to eight other shards, data in memory. Other work kept the machine at twice its cores, and the sender reached only 8,000 to 23,000 payments a second.
So these figures compare processor time, and **nothing here shows the cost at peak**. Six runs each, in turns:

| Streams send | The sender's time for a payment, against none sent | Median delay | Longest |
|---|---|---|---|
| Each time that log is saved | 1.20 to 1.60 times, median 1.39 | 2 to 4 ms | 38 ms |
| **In rounds of 5 ms** | 1.13 to 1.37 times, median 1.26 | 4 to 5 ms | 30 ms |

The aim was a tenth, and is missed at these rates. In a profile at 6,000 a second, the eight streams take 8%, their leases 4%, and the function `send` 6%. Leases and rounds cost the same at any rate.
We had expected reading the log eight times to matter most, but that is 3%. One reader for all slots would save no more than that, and was not built.

One subscription drains 24,000 to 33,000 payments a second through the trigger, well over a quarter of peak. So it still applies each commit by itself, and holds no account longer than a payment does.
