# Advice about expired log could not be followed

**Found by** the outside check of the operator's tools.

**How it showed.** A rollback over expired log said to put it back, or to give no target. An expired `--timeline` asked for a new backup. So did a verification that found a gap, which no new backup ends.

**Cause.** Each message was written for a lost object, or for `restore` on the present history.

**Fix.** Each now says that the log has expired, or names the step that works.

**Test.** `test_advice_about_lost_log.py`. It makes the gap by removing chunks, and not by releasing a pin.

**Cost.** None.
