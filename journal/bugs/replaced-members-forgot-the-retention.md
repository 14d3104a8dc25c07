# Replacing every member lowered the retention

**Found by** the outside check of the operator's tools.

**How it showed.** `backup_keep_monthly` was put in the nodes' files after `init`. The machines were replaced one by one, from the operator's older files. After the last, expiry deleted the monthly backups.

**Cause.** The shard follows a value on which all members' files newly agree. It did not ask whether any file had changed.

**Fix.** The stored settings name the members whose files had a value of the schedule. If none of them is left, the shard keeps that value.

**Test.** `ShardSettings.ReplacingEveryMemberIsNoEdit`.

**Cost.** A new member may add a version of the settings. Nothing is noted for a default, and a new machine under an old member's name still passes for that member.
