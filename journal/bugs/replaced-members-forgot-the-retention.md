# Replacing every member lowered the retention

**Found by** the outside check of the operator's tools.

**How it showed.** `backup_keep_monthly` was put in the nodes' files after `init`. The machines were replaced one by one, from the operator's older files. After the last, expiry deleted the monthly backups.

**Cause.** The shard follows a value on which all members' files newly agree. It did not ask whether any file had changed.

**First fix.** The stored settings named the members whose files had a value other than the default. If none of them was left, the shard kept that value. That missed a new machine under an old name, and an agreed default. The test of that fix found that it also ignored new files that kept *more*, and said nothing, so expiry took backups that every file asked for.

**Fix.** Each data folder has a random id, and the stored settings note it with that member's schedule. A change is an edit only if some member had another value beside the same folder. Otherwise the files count as differing: `status` names them, and expiry keeps the most that either side asks for. A value that does not bear on expiry, such as `backup_at`, is followed unless it is the default.

A member's incarnation could not serve as the id, since each restart changes it.

**Test.** `test_new_machines_under_the_old_names_do_not_lower_the_retention`, and in `ShardSettings`: `ReplacingEveryMemberIsNoEdit`, `ANewMachineUnderAnOldNameIsNoEdit` and `NewMembersMayKeepMoreAndTurnTheScheduleOn`.

**Cost.** A new folder adds a version of the settings. An operator who changes the retention only by replacing machines must confirm it with `settings set`. A node that still runs 0.5.0 tells no id, so it goes by its name.

## Two gaps

The outside check of the operator's tools found both.

- The settings of 0.5.0 name no member, and its nodes tell no id of their folder. So machines that were rebuilt for the upgrade passed for edited ones. A node now counts as new unless its id was noted. The cost is that an edit of the retention which reaches every node together with the upgrade needs a `settings reset`, as `status` says. **Test:** `ShardSettings.MachinesThatAreRebuiltForAnUpgradeAreNoEdit`.
- `settings set` with the shard's own value did not end the dispute, though the manual says so. The command now notes what those files say. **Test:** `ShardSettings.ACommandEndsTheDisputeWithNewMembersFiles`.
