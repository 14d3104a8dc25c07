# Damage that a scheduled verification met did not hold expiry back

**Found by** the attack on the repository's fixes.

**How it showed.** A turned bit in a full backup failed the restore of its incremental. Expiry still counted the full one, and removed the only sound backup.

**Cause.** The finding named only the chain's last backup, and no object.

**Fix.** After a failed restore, a scheduled verification reads the objects of that plan, and records the damaged ones.

**Test.** `Proof.AScheduledVerificationNamesTheObjectThatSpoiledItsRestore`.

**Cost.** One more reading of the chain and its log, after a failure.
