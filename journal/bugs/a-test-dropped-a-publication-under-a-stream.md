# A test dropped a publication under a stream that had yet to end

**Found by** the full CI, in which `test_a_sound_publisher_whose_slot_is_behind_passes_under_other_options` failed once. It met `55000`, "skipped loading publication", where it expected the subscription to catch up.

**Cause.** `ALTER SUBSCRIPTION ... DISABLE` returns before the stream has ended, and the test dropped the publication at once. A stream that still meets the drop stops with just that error, which stays on show until that commit has passed.

**How sure that is.** The unchanged test passed 120 more runs under load. A copy that dropped the publication under a running stream logged the same error. So the race is inferred, and was not seen again.

**Fix.** The test waits until the stream has ended and its slot is free. Its assertions are the same, and the product did not change. Nobody else has read the change.

**Cost.** None.
