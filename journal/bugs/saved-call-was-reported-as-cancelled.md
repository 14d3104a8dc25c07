# A CALL that had committed was reported as cancelled

**Found by** the outside check of functions, procedures and triggers.

**How it showed.** A procedure whose last step is `COMMIT` gave `57014`, which means rolled back, for 2 of 276 saved payments that met a cancel.

**Cause.** The `COMMIT` begins another transaction, so the Sync that followed heeded the cancel on behalf of that empty one. A node that was stopping
did not wait for that Sync either.

**Fix.** The session remembers that its last statement committed a write and wrote nothing more. Its Sync then heeds no cancel, and the next steps of
the procedure do not look for one.

**Test.** `RoutineInterruptTest.ACallThatHasCommittedIsNotCancelledByItsSync`.

**Cost.** None.
