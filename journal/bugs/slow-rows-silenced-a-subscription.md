# Slow rows silenced a subscription

- **Found by** the outside check of clients.
- **How it showed.** 128 changes took longer than the publisher's `wal_sender_timeout`. It hung up, and the commit was rolled back and tried again for ever.
- **Cause.** The subscription reported only between batches.
- **Fix.** Inside a commit it reports after any change, once 200 ms have passed. One change that outlasts the timeout by itself still ends the stream.
- **Test.** `tests/cluster/test_slow_commits_in_streams.py`.
- **Cost.** A reading of the clock for each change.
