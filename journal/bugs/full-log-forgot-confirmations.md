# A full log forgot confirmations

- **Found by** the outside check of streams.
- **How it showed.** All that was confirmed while writes were refused came again after a failover, and no stream could start.
- **Cause.** The keeper renewed a lease whose progress it could not store.
- **Fix.** A slot's changes pass `log_limit`, and use the reserve for deletions. Beyond that the lease is not renewed. Treating them as deletions would not have done, since `log_limit` refuses those too.
- **Test.** `tests/cluster/test_stream_positions.py`.
- **Cost.** The log may pass its limit by a small record for each stored confirmation. On a disk that refuses deletions, streams pause; no test covers that.
