# A stalled archive hid a consumer's confirmations

- **Found by** reading the code.
- **How it showed.** While a read of the archive hung, the slot did not move, so a crash would have repeated confirmed commits.
- **Cause.** The session's own task read the archive.
- **Fix.** Another task reads it, while the session listens.
- **Test.** `tests/cluster/test_stalled_archive_reads.py`.
- **Cost.** One task for each read of the archive.
