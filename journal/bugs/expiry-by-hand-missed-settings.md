# Expiry by hand removed monthly backups

**Found by** the outside check of backups.

**How it showed.** `backup expire` exited with 0 and took the monthly backups, if the stored settings had a flipped bit, or if an edit of the files had not reached every member.

**Cause.** `load_settings` turned damage into empty settings, and so into the defaults. The command also had a rule of its own, in which the stored values overrode every file.

**Fix.** Damage is an error, which `backup verify` reports too. Only the primary mends it, within a minute, and only from a copy that is as new. The command keeps the most that the repository, its own file or any node that answers asks for, by the schedule's `wishes_of`. A restore or a rollback says that it could not read the settings, and goes on.

**Test.** `test_expiry_by_hand_stops_at_damaged_settings` and `test_expiry_by_hand_heeds_an_edit_that_has_not_reached_every_file`.

**Cost.** The primary reads the settings of each repository once a minute. `backup expire` asks the nodes first.
