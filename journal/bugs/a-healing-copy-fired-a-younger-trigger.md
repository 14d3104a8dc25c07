# A first copy that began again fired a younger trigger

- **Found by** the check of the fixes to streams, salvage and the past. No release has it.
- **How it showed.** A copy was cut between its parts, and the table then got a trigger with `ENABLE ALWAYS`. Deleting the parts fired it, and it deleted a row of another table.
- **Cause.** A table with such triggers is never copied in parts, so [the deletion](a-failover-between-parts-stopped-a-first-copy.md) expected none.
- **Fix.** With such a trigger nothing is deleted, and the subscription stops until the table is emptied, as in 0.5.0.
- **Test.** `test_parts_are_not_deleted_through_a_younger_trigger`.
