# Under `pause`, a damaged page that a query meets leaves no primary

**Found by** the tester of the core. One sector of the primary was bad, and a query read it. The primary resigned, and nothing could be written though two sound standbys served. Nothing was lost.

**Cause.** Only the background check [mends in place](paused-primary-was-not-mended.md). A read that meets the damage fails the whole instance, and a node then fetches pages only while another leads. `pause` forbids that.

**Left open at first, and [fixed since](paused-primary-was-not-mended.md#when-a-query-meets-the-page).** The primary would have to serve on after any reader has failed on the page, be it an undo, clean-up or a merge of edits. Today each of those may count on the instance closing,
and a mistake there would trade a stop for a wrong answer. The stop takes a bad disk while an operator has turned failover off. After `resume`, a standby led and the node had its page within two seconds.

**Test.** `test_a_paused_shards_primary_mends_a_damaged_page_that_it_meets`.
