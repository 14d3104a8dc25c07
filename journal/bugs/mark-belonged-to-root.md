# A mark that root made was lost to the service

**Found by** the test of the fixes to storage, before 0.6.0 was released.

**How it showed.** By reading: after root has run a single node by hand, the service cannot read the mark, and waits. A run showed the wrong owner.

**Cause.** The folder of marks was not among those in which root acts as the owner.

**Fix.** It is now.

**Test.** `test_a_mark_that_root_makes_belongs_to_the_owner_of_its_folder`.

**Cost.** None.
