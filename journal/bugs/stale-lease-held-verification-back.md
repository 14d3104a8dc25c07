# A verifier that was stopped held the next one back for 15 minutes

**Found by** one failure of `test_a_standby_verifies_on_schedule` on a busy machine. Its logs were not kept, so the cause is inferred.

**How it showed.** After one standby was stopped, no other verified.

**Cause.** A verification waits while a reader has a lease. One that is killed leaves its lease, and one that is stopped may too: a put that it abandons can land after the removal.

**Fix.** Only a lease that was renewed within five renewals makes a verification wait. Expiry still honours all.

**Test.** `Proof.AReaderThatWasKilledHoldsExpiryButNoVerification`.

**Cost.** Under a wrong clock two nodes may verify at once.
