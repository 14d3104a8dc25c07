# No election followed a loss that was accepted

Found by the simulation, soon after elections had begun to doubt a record that the archive is ahead of. After `recover-etcd
--without-repository --accept-data-loss`, the repository answered, and the last node waited for an operator to accept the same loss again.

**Fix.** Until a primary is recorded, log from before the accepted loss casts no doubt on the record. **Cost:** none.

**Test.** `test_an_election_follows_a_recovery_that_gave_the_archive_up`.
