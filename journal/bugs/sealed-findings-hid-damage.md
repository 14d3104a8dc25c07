# Sealed findings hid damage from the expiry of 0.5.0

**Found by** the outside check of backups, before 0.6.0 was released.

**How it showed.** In an encrypted repository, 0.6.0 found the newest backup damaged. The expiry of 0.5.0 then kept that one, and removed the last sound backup with its log.

**Cause.** The fix that [sealed reports](plain-reports-and-unlogged-expiry.md) sealed findings too. 0.5.0 reads them as plain JSON, and one that it cannot parse names no damaged object.

**Fix.** Findings are stored plain again. Reports stay sealed.

**Test.** `test_the_last_release_heeds_damage_found_in_an_encrypted_repository`.

**Cost.** As in 0.5.0, a finding can be read and forged without the key. It holds names, positions and a checksum, but no rows or statements.
