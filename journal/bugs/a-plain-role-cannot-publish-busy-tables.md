# A plain role cannot publish several busy tables at once

**Open.** Found by [a run with eight writers](../row-notes.md), which each began in another table. It gave up with `55P03`.

**Cause.** Publishing waits for each table's writers, and one of the tables is always busy. A superuser takes one lock that stops all writers. Another role may not stop those of tables that are not its own.

**Test.** `test_an_owner_publishes_several_busy_tables`, which is expected to fail.
