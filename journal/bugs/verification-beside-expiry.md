# A verification beside an expiry failed falsely

**Found by** the outside check of rollbacks, on 0.3.0.

**How it showed.** It named rightly expired log as missing, and stored a failed report.

**Cause.** It read expiry's cut once, before a stalled expiry recorded it.

**Fix.** It reads the cut again before it reports a gap or a lost history.

**Test.** `Proof.AVerificationBesideAnExpiryPasses`.

**Cost.** None.
