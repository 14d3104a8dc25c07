# A rollback warned of a sequence that came and went

- **Found by** the outside check of rollbacks over migrations.
- **How it showed.** Past the target, a sequence gave numbers from a new tree, which was then dropped. Two `ALTER SEQUENCE` do that. The rollback blamed 0.4.0 and asked for `setval`, though no number could repeat.
- **Cause.** Freeing the tree changes the first byte of its page, in a record without a name. That passed for a range of numbers that 0.4.0 had logged.
- **Fix.** Only an edit of the sequence's state counts.
- **A wrong guess.** The new search for [open migrations](rollback-missed-numbers-of-open-migration.md) prints the same warning, but a build without it warned too.
- **Test.** `test_a_sequence_that_came_and_went_raises_no_false_alarm`.
- **Cost.** None.
