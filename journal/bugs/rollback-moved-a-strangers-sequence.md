# A return to an old history moved an unrelated sequence

**Found by** the outside check from a record.

**How it showed.** Every `INSERT` failed with `2200H`.

**Cause.** Two histories gave one id to different sequences, and given numbers are matched by id.

**Fix.** A rollback moves the sequence of object ids on too. Histories that 0.5.0 abandoned may still share ids.

**Test.** `GivenNumbersTest.NoIdOfAnAbandonedSequenceIsGivenAgain`.

**Cost.** None.
