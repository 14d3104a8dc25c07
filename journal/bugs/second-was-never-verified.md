# No scheduled verification read the second repository

**Found by** reading the manual against the brief.

**How it showed.** An object there that was damaged, but kept its size, went unnoticed.

**Cause.** `verify_interval` covered only the first.

**Fix.** It covers each, and a node verifies one at a time.

**Test.** `test_scheduled_verification_finds_damage_in_the_second`.

**Cost.** A second restore in each interval, with its downloads from the second repository.
