# A dump with a partitioned identity index did not load

- **Found by** the outside check of streams.
- **How it showed.** 42809, also for the shard's own dump.
- **Cause.** pg_dump names the index before it attaches the partitions' indexes, and so before it is valid.
- **Fix.** A partitioned table's index need not be valid yet.
- **Test.** `tests/cluster/test_moving_in.py`.
- **Cost.** None.
