# Two publications dropped a partitioned table's updates

- **Found by** the outside check of streams.
- **How it showed.** A consumer that also named a publication with `publish_via_partition_root` and fewer actions got no updates or deletions.
- **Cause.** Actions came from all publications, and filters only from the topmost. An action with no filter passed no row.
- **Fix.** Such an action passes every row, as in PostgreSQL.
- **Test.** `tests/cluster/test_stream_positions.py`.
- **Cost.** None.
