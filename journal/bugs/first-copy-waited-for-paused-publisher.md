# A first copy waited for a paused publisher

- **Found by** the outside check of clients and connectors.
- **How it showed.** It showed no error 150 s after the publisher's failover.
- **Cause.** Only the stream had a limit on silence, and a paused process's kernel answers keepalives.
- **Fix.** After a silence the link tries three new connections to the same server. A plain time limit was rejected, since a lock or a row filter may keep a sound publisher silent for hours.
- **Test.** `tests/cluster/test_applied_changes.py`.
- **Cost.** One probe every 30 s of silence.
