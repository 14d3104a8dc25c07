# A node that stopped before it had noted its archive did not mend it

**Found by** a test that failed when the node stopped just after its first archiving. With the archive's history lost too, archiving never resumed.

**Cause.** Only a node that knew of an archive put histories back, and it learns of one only by finding its end.

**Fix.** A primary that knows of none puts them back every five seconds. That also covers a crash, which a note at the clean stop would not. Such a node has deleted no log.

**Test.** `test_a_new_primary_puts_its_predecessors_history_back`. **Cost.** None.
