# An old snapshot drew from a sequence that had been replaced

**Found by** the tester of clients.

**How it showed.** A migration renamed a sequence, and made a new one of that name that went on from the highest number. A `REPEATABLE READ` payment from before it drew from the old one, so a number
was issued twice. If the old one had been dropped, the payment got `42P01`, which clients do not retry. 0.3.0 does the same.

**Cause.** The name is read in the snapshot's catalog, but no snapshot covers a draw.

**Fix.** `40001` if the sequence is gone, if its schema has been renamed, or if its name now means another relation. Its own rename or `RESTART` is still no conflict.

**Test.** `test_an_old_snapshot_draws_from_no_sequence_that_was_replaced` in `tests/differential/test_changed_names.py`.

**Cost.** A retry, where PostgreSQL draws from the new sequence.

**Its sibling.** DDL under an old snapshot bound a default or a check to the sequence that the snapshot knew, for good. `TableEditor::bind` now makes the same test
(`test_a_default_names_the_newest_sequence`). Views already did, and a domain's expression can name no relation.
