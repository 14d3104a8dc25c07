# A row that a batch handed back had another partition's `tableoid`

**Found by** the outside check of tables and indexes. `DELETE ... WHERE tableoid = ...` skipped a row that another session had updated, and an `UPDATE` stored the wrong name in large rows.

**Cause.** `act_again` read the row's columns anew, but left its leaf as the scan's last row had set it.

**Fix.** It sets the leaf too.

**Test.** `PartitionRulesTest.ARowThatABatchHandsBackHasItsOwnTableoid`.

**Cost.** None.
