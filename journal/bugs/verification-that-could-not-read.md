# An unreadable object left the last verification passed

**Found by** the outside check of short answers, on 0.3.0.

**How it showed.** A sector that gave EIO ended `backup verify` without a report, and `status` went on saying "passed".

**Cause.** Only wrong bytes counted as damage.

**Fix.** A failed read of an open file counts as damage, once it has failed twice around a sound read of the identity. Restores and expiry then treat it as any other.

**Test.** `Proof.AnUnreadableObjectIsDamaged`.

**Cost.** None.
