# A subscription did not notice a publisher that went back on its timeline

- **Found by** the outside check of subscriptions and salvage.
- **How it showed.** PostgreSQL started from an old disk and wrote past the stored position. 100 lost rows stayed, and 73 of 300 new commits were missed. A followed standby hid a failover in the same way.
- **Cause.** Only the timeline and the length of the log were compared.
- **Fix.** The position is stored with the start and time of its last commit. Each stream begins there, and must show that commit and no other up to the position. A slot that is behind proves nothing, since every crash of PostgreSQL leaves one so.
- **Test.** `tests/cluster/test_restored_publishers.py`.
- **Cost.** 20 bytes more in each stored position. After a crash, the last transaction may be sent once more. A first copy is ahead of the stream, so it has the backlog sent an extra time to find its own last commit.
