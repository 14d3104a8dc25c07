# A first copy needed the right to every column

The check of the fixes to subscriptions found it. A user who might read only the published columns could not make a first copy.

The copy took its lock by `LOCK TABLE`, which needs a right to the whole table. A query for no rows takes the same lock, and needs only one column. It costs nothing.

The test is `test_a_first_copy_needs_rights_only_to_the_published_columns`.
