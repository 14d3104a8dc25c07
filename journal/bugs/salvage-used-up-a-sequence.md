# Salvage used up a sequence

- **Found by** the check of the fixes to streams, salvage and the past. No release has it.
- **How it showed.** A table had a row whose number was given by hand. After a plain `TRUNCATE`, the statements moved the sequence to its last number, so each insertion failed.
  A number past `MAXVALUE` failed the statements themselves. An even one made a sequence of odd numbers give even ones.
- **Cause.** [The fix for sequences that begin again](salvage-was-sure-and-incomplete.md) took the largest lost number, whoever gave it.
- **Fix.** Only numbers count that are in step with the sequence and short of its end.
- **Test.** `test_numbers_that_a_sequence_did_not_give_do_not_move_it`.
- **What is left.** `tideline.as_of` cannot read a sequence, so salvage does not know whether one began again. Another number that was given by hand still makes it leap.
  After a `DELETE` it moves no sequence, but [doubts one that is behind](salvage-ignored-a-sequence-that-was-set-back.md).
