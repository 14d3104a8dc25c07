# Salvage ignored a sequence that was set back

- **Found by** the check of the fixes to streams, salvage and the past.
- **How it showed.** Rows were deleted, and their sequence was restarted by hand. The command put them back and exited 0, and the next insertion got `23505`.
- **Cause.** It looked at sequences only after a `TRUNCATE` or a `DROP`, and only at those that a column owns.
- **Fix.** It always looks, also at a sequence that a default merely names. One that is behind the lost rows is a doubt, which gives the `setval`.
- **Not chosen.** Moving it unasked. The past of a sequence cannot be read, so `setval` looks just like [numbers that were given by hand](salvage-used-up-a-sequence.md).
- **Test.** `test_a_sequence_that_was_set_back_by_hand_is_a_doubt`.
- **Cost.** A needless doubt where lost rows have numbers that were given by hand, ahead of the sequence.
