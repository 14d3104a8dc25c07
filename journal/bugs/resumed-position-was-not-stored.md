# The confirmation of a resumed position was not stored

- **Found by** the outside check of clients and connectors.
- **How it showed.** 100 commits came again 10 s after their confirmation.
- **Cause.** Only commits sent on this connection made progress urgent. The rest passed for idle progress, which stays in memory.
- **Fix.** The named position counts as a commit that was sent.
- **Test.** `tests/cluster/test_stream_positions.py`.
- **Cost.** One small write for each such connection.
