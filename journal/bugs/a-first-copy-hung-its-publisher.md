# A first copy hung the PostgreSQL that it moved from

The outside check of field use found it. A job asked for an exclusive lock during a first copy. From then on every statement on that table waited, and the copy never ended.

One copier locked all tables at the start. The job waited for it, another copier for the job, and the first for that copier, where PostgreSQL could not see the cycle.

Each copier now locks a table only while it reads it, and then checks that it is the table of the snapshot. That check had to grow, since a table may now change for hours before its turn: it also notices a swap by name, and partitions that came or went.
Having all four lock everything at the start would end the cycle too, but such a job would still stop payments for the whole copy.

The cost: a table that is rewritten before its turn makes the unfinished copies begin again.

The test is `test_a_first_copy_locks_no_table_before_its_turn` in `tests/cluster/test_subscription_gaps.py`.
