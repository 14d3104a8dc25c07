# A long lpad held its worker

**Found by** `SharingTest.LongCallsOnLargeValuesRunAside`, which failed twice on a busy machine.

**How it showed.** `lpad('', 8000000, 'é')` computed for 101 ms among other sessions, against a limit of 100.

**Cause.** A call steps aside when a value that it is given is large. This one's are small, and it appends its fill millions of times.

**Fix.** It steps aside by the length that it is asked for.

**Test.** `SharingTest.ALongPaddingRunsAsideThoughItsArgumentsAreSmall`. It counts processor time, and without the fix failed two runs of three.

**Cost.** None.
