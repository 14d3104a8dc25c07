# A scan waited for a thread for ever

**Found by** the outside check of limits, on 0.3.0, under a limit on address space. The scan heeded no timeout. On 0.4.0 that script no longer met the shortage, but the wait was still there.

**Cause.** `start_task` tries until it gets a thread, which suits the node's own tasks. Scans and sorts used it for helpers.

**Fix.** They use `start_spare_task`, and do the work themselves if it gives none.

**Test.** `ShortageTest.AScanAndASortDoWithoutHelpersForWhichThereIsNoThread`.

**Cost.** None.
