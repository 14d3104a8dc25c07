# A resync filled the disk with values that the node had already

**Found by** the test of the fixes to storage, before 0.6.0 was released.

**How it showed.** A sound standby that had once been cloned used 68% of its disk. `resync` filled the rest, and had not ended after a minute. At 57% it ended, at 99%.

**Cause.** To [bring back lost kept files](lost-kept-files-went-unnoticed.md), a sound node fetched every record of its source that no file of its own covered. A clone holds those values as pages, so it got each a second time.

**Fix.** A sound node fetches only the records that its own page versions name.

**Test.** `test_a_resync_fetches_no_values_that_the_node_holds_as_pages`.

**Cost.** One pass over its versions for each two million records on offer.
