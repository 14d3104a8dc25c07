# The cap on writing transactions looked like a final refusal

**Found by** the outside check of limits, on 0.3.0.

**How it showed.** With a small cache, 1,050 payments waited for one row, and an unrelated one got `54000`. The manual's loops give up on that, and no page named the cap.

**Cause.** Each writer leases a lane, also while it waits, and their lack shared its code with values that are too large.

**Fix.** It is `53000`, which means wait and retry, and the table of limits names it. Waiting for a lane was not chosen: that wait would be unknown to the search for deadlocks.

**Test.** `SessionLife.TooManyWritersAreToldToTryAgain`.

**Cost.** None.
