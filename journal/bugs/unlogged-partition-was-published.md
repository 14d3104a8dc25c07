# An unlogged partition was published

- **Found by** the outside check of streams.
- **How it showed.** Its rows were sent, which PostgreSQL does not do.
- **Cause.** A published parent overrode the partition's own refusal.
- **Fix.** Only permanent tables have an outlet.
- **Test.** `tests/cluster/test_stream_positions.py`.
- **Cost.** None.
