# A plain finding counts in an encrypted repository, whoever wrote it

**Found by** the work on [sealed findings](sealed-findings-hid-damage.md).

**How it shows.** Someone without the key stores a finding in the form of 0.5.0. `status` reports a failed verification, restores may pass that backup over, and expiry keeps more.

**Why 0.6.0 kept it.** Take two runs. In one, a verification by 0.5.0 fails, as it may on a machine that was never upgraded. In the other, a forger stores the same bytes. That verification leaves nothing sealed, so the repository is the same in both.
The finding must count in the first, or expiry may take the last sound backup. So it counts in the second. It only makes Tideline more careful, and the next verification of the same thing clears it.

**Fix.** 0.5.0 no longer runs beside this release. [The upgrade](../vetting-the-upgrade.md) seals the findings that stand, and later plain ones do not count.

**Tests.** `test_a_finding_that_was_written_without_the_key_does_not_count`, `test_a_plain_finding_of_the_old_release_is_sealed_and_still_counts`.

**A second reading.** The two runs are alike, by reading, for as long as a command of 0.5.0 may still verify.
