# A restore point in lost log made its name mean an earlier one

**Found by** the attack on the repository's fixes.

**How it showed.** With the chunk of the second `close` damaged, `--to-name close` gave the first, with exit 0.

**Cause.** A landmark whose chunk was absent was skipped, as if it had expired.

**Fix.** Past the cut of expiry, it is a refusal.

**Test.** `Names.OneInLostLogStillCounts`.

**Cost.** None.
