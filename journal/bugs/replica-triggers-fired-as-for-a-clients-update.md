# Replica triggers fired as for a client's update

- **Found by** the outside check of clients.
- **How it showed.** When a row moved between partitions here, a trigger that cancels deletions lost its new version, and a conversion ran twice. `UPDATE OF` fired for a large column that had not changed.
- **Cause.** A change is applied by an ordinary `UPDATE` of all columns. PostgreSQL's subscriber deletes and inserts independently, and names only the columns that were sent.
- **Fix.** A subscription does the same.
- **Test.** `tests/cluster/test_replica_triggers.py`.
- **Cost.** None.
