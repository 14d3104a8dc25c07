# A damaged report let an older "passed" stand

**Found by** reading `last_verification`, and shown by a test.

**How it showed.** With the newest report damaged, the last verification was the one before it. The failure itself still stood, through its findings.

**Cause.** A report that could not be read was skipped.

**Fix.** A damaged one counts as the last, and as not passed.

**Test.** `Proof.AFailureStandsThoughItsReportIsDamaged`.

**Cost.** None.
