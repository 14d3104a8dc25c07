# Expiry took a missing pulse for no replica

**Found by** the outside check of short answers, on 0.3.0.

**How it showed.** It removed the log that an absent standby needed, which then had to resync.

**Cause.** No pulse meant no need. A listing could miss the one pulse, a damaged one was left out, and a new primary removed its predecessor's before it had stored its own.

**Fix.** Where a primary has ever counted in the tally, a missing pulse spares all log. A predecessor's pulse goes only after the next is stored. For the listing, see `short-listings.md`.

**Test.** `Proof.ExpiryTakesNoLogWhileThePulseIsMissing`, `Proof.APredecessorsPulseStaysUntilTheNextIsStored`.

**Cost.** A repository whose shard is gone, and whose last pulse is lost, expires backups but no log.
