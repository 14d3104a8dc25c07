# Other options hid a publisher that went back

- **Found by** reading the fix for a publisher that goes back on its timeline.
- **How it showed.** PostgreSQL started from an old disk, and the subscription's publications or `origin` were changed. It kept the lost rows and went on. So it did if the change came first, and no commit followed it.
- **Cause.** The last commit was stored with only a checksum of the options that chose it, and was forgotten when they changed.
- **Fix.** The options are stored, and such a tail is kept until the next commit. If the slot is behind its end, `pg_logical_slot_peek_binary_changes` must show it under the old options.
  A second stream was rejected: it reads on past the tail, and fails where the old publication has been dropped.
- **Test.** `tests/cluster/test_restored_publishers.py`.
- **Cost.** Each stored position has the publications' names. The check needs the right to call that function, which `REPLICATION` gives.
