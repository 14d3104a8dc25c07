# Expiry deleted a backup after one bad answer

**Found by** the outside check of short answers, on 0.3.0, and that of disks and stores.

**How it showed.** One 404 from a proxy made `--keep 2` remove one of two sound backups. Four foreign pages made it remove the base of the kept one.

**Cause.** An unknown status was taken for "this backup is broken", and expiry then settled for fewer than N. What to keep came from one listing, and whose parents to keep from another, in which the kept backup could be missing or "damaged".

**Fix.** Only a proven loss makes a backup not count, and damage is believed only after a second read around a sound one of the identity. While fewer than N count, no complete backup goes. The second listing must agree with the first, or expiry stops.

**Test.** `Proof.ExpiryStopsIfItsTwoListingsDisagree`, `Proof.ExpiryKeepsAllWhileFewerCountThanWereAskedFor`, `Proof.OneBadReadIsNoDamage`.

**Cost.** Of two expiries at once, one may have to try again. Broken and abandoned backups stay until N sound ones exist.
