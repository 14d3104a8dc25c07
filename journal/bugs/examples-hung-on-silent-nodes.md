# The manual's examples hung on silent nodes

- **Found by** the outside check of clients and connectors.
- **How it showed.** All four waited for a paused primary without end. The Go one never got past a silent first host.
- **Cause.** None had a time limit for answers, and pgx spends one `connect_timeout` on all hosts.
- **Fix.** Each gives up on an answer after 10 s, and the Go one tries hosts in turn.
- **Test.** `tests/clients/test_silent_nodes.py`.
- **Cost.** None.
