# Sealed findings hid damage from the expiry of 0.5.0

**Found by** the outside check of backups, before 0.6.0 was released.

**How it showed.** In an encrypted repository, 0.6.0 found the newest backup damaged. The expiry of 0.5.0 then kept that one, and removed the last sound backup with its log.

**Cause.** The fix that [sealed reports](plain-reports-and-unlogged-expiry.md) sealed findings too. 0.5.0 reads them as plain JSON, and one that it cannot parse names no damaged object.

**First fix.** Findings were stored plain again, so they could be read and changed without the key.

**Fix.** A finding is plain only while the last pulse is of 0.5.0 or earlier. Otherwise it is sealed, in a folder where 0.5.0 does not look, since its verification would clear a finding that it cannot parse. A command of 0.5.0 may still run. So a sealed finding gets a pin at position 0, for which that expiry spares everything. 0.6.0 ignores the pin, and removes it with the finding.

**Later.** The pins for 0.5.0 are gone, and [a plain finding no longer counts](plain-findings-can-be-forged.md).

**Test.** `test_the_last_release_heeds_damage_found_in_an_encrypted_repository` and `test_a_sealed_finding_stops_the_last_releases_expiry_while_it_stands`.

**Cost.** While a sealed finding stands, the expiry of 0.5.0 removes nothing, and its other commands do not know of the damage.
