# `discarded` named another table for a commit that it listed in brief

**Found by** the tester of the operator's tools. A discarded insert into a table that the same commit had created was shown as one into a table that the new primary created later.

**Cause.** The new history gives the same serial numbers again. Only the full listing of rows hid those of discarded trees; a brief one did not. A brief commit's change of the catalog was overlooked too,
so later rows' values could be read with the wrong columns.

**Fix.** The scan of the discarded log hides them, and every kind of list comes from that. A brief commit's summary says whether it changed the catalog.

**Test.** `Rewind.ABriefListNamesNoTreeWhoseNumberTheNewHistoryGivesAgain`. The change of the catalog has none.

**Cost.** None.

**Limit.** A tree is not hidden if no listed summary holds its creation: under 0.3.0 past a commit's first 16 writes, or in log that the list says it lacks.
