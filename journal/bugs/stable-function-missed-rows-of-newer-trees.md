# A stable function missed the rows of a refreshed view and of a new index

**Found by** the check of [an earlier fix](stable-function-misses-a-new-table.md), which caused both. A view that the statement had refreshed was empty. An index whose concurrent build ended after the snapshot lacked a row that had been updated in between.

**Cause.** `REFRESH` fills its new tree by plain writes, so it was not taken for a rewrite. The unfinished index already had its tree, so that passed for old.

**Fix.** Both count as newer than the snapshot.

**Test.** `NewerDefinitionTest.ARefreshedViewDoesNotPassForEmpty` and `.AnIndexThatWasFinishedSinceIsNotRead`.

**Cost.** The view gives `0A000`, where PostgreSQL shows its new rows.
