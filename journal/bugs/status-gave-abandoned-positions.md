# After a rollback, `status` gave the abandoned history's positions

**Found by** the outside check from a record.

**How it showed.** `saved_lsn` and `archived_lsn` lay past the log's end until the last node had rewound.

**Cause.** They were the highest of all nodes, whatever their timeline.

**Fix.** Nodes from before the last rollback do not count.

**Test.** `test_status_gives_no_position_of_the_abandoned_history`.

**Cost.** None.
