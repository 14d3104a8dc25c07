# A commit was sent again past its own position

- **Found by** the field check.
- **How it showed.** A consumer that resumed at `commit_lsn + 1` got that commit again.
- **Cause.** The decoder compared the record's end, while messages announce its start.
- **Fix.** It compares the start.
- **Test.** `tests/cluster/test_stream_positions.py`.
- **Cost.** As with PostgreSQL, a consumer that names one byte past a commit's end skips a commit that begins right there.
