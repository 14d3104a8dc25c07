# Incrementals built on a backup whose damage was known

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** `backup verify` named a turned bit. The next incremental built on that backup and was `complete`, and expiry removed the only sound one.

**Cause.** Both looked only at names and sizes. Expiry had since learned of damaged objects through the restore plan, but not of failed restores, and the choice of a parent of neither.

**Fix.** `KnownDamage` says which backups the standing findings put in doubt. Such a backup is no parent, and does not count for expiry.

**Test.** `Proof.NothingBuildsOnABackupThatIsKnownToBeDamaged`.

**Cost.** The next backup after such a finding is a full one.
