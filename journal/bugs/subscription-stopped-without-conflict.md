# A subscription stopped without a conflict

- **Found by** the outside checks of streams and of clients.
- **How it showed.** It stopped for good at `TRUNCATE CASCADE` over a partitioned foreign key, at a truncation beside an `INSERT` trigger, at a column that rounds here, and at a table whose keys are on its partitions.
- **Cause.** A publisher names only leaves. Any replica trigger made the truncation run as its owner. Rows were sought by the unrounded value, or by all the columns that the parent announces.
- **Fix.** A replica accepts all leaves for their parent. Only `TRUNCATE` triggers choose the role. Values are cast as the column rounds. The leaves' common key is tried last, and refused if two rows have it. The first attempt trusted the message's mark of a whole old row, but PostgreSQL sets that by the parent too.
- **Test.** `tests/cluster/test_applied_changes.py`.
- **Cost.** Two more lookups for each change of such a table.
