# What the manual of backups promises

A reader compared the manual of 0.5.0 with the brief and with earlier manuals. Where two statements differ, the stronger counts. These are the outcomes. Those that say "not a bug" rest on reading, and not on a run.

## Stated more weakly

| What the reader found | Outcome |
|---|---|
| A copy of whole machines expires the original's backups | [Fixed](bugs/copy-of-whole-disks-expired-backups.md) |
| No machine is cloned with its memory | Open, and [cannot be prevented](copies-of-a-primary.md). It is among the known issues of saved writes |
| A backup that outlives the log restores only to its end mark | Not a bug. The promise is for a backup together with the archived log, and the user has asked for that log to go |
| `log_keep` shortens the window | Not a bug. That is its purpose, and it is off by default |
| A restore uses an incremental that lacks a change | [Fixed](bugs/restore-used-a-doubted-incremental.md). Those of 0.3.0 were passed over already |
| On demand, damage may show late | Not a bug. A restore cannot both serve at once and first read everything. The plain one is the default |
| An old copy, or a repository that was away, restores less | [Fixed](bugs/restore-trusted-a-lagging-repository.md) where the command is given the shard. With `--repo` alone it is open: `test_a_restore_with_nothing_but_an_old_copy_knows_what_it_lacks` |
| More times are refused | Not a bug. Each such time has two meanings or no proof, and every position still restores. The case of 0.3.0 is open: `test_a_time_after_the_oldest_backup_restores_though_no_earlier_commit_is_left` |
| A backup needs a synchronous standby | The manual was wrong, and is corrected. A single node takes backups |
| A backup needs the check for an old copy | Not a bug. Without it, nothing shows that the backup is in the repository |
| An incremental may store a whole piece | Not a bug. It restores the same |
| A backup waits for the repository | Not a bug. That wait ends after ten minutes |
| Expiry keeps more | Not a bug. Each case guards something that may be needed, and expiry names it |
| Verification stops at an unreadable backup | [Fixed](bugs/verification-stopped-at-a-refusal.md) |
| Expiry may keep too little | The expiry of 0.4.0 is [shut out](bugs/old-expiry-took-kept-backups.md). A member that resyncs, and a read-only copy that fails, lose no data |
| `Restorable` vouches for too much | [Fixed](bugs/archive-tier-passed-for-restorable.md) for Intelligent-Tiering, and the second is searched. `Unchecked` claims nothing. Two cold objects still stand for their folder |
| A single node waits for its repository | Not a bug. Only the repository can show that its folder is an old one |
| S3 must copy objects, and NFS must not hide files | Not a bug. Both are refused with a clear error |
| A moved shard needs `backup claim` | Not a bug. It cannot be told from a copy |
| Memory outside `cache_size` | The restore's is stated. That of runs is open among the known issues, and was not worked on here |
| `log` marks some commits `(perhaps)` | Not a bug. It lists too much and says so, and leaves none out |
| A rollback refuses more | Not a bug. Each refusal guards commits that have no copy, and names its way on |
| Sequences repeat after a loss or a restore | A restored shard is a copy of its moment, as in PostgreSQL. After an accepted loss it is [open](bugs/rollback-gave-numbers-again.md#where-the-log-is-gone) |
| Deleted rows stay for `history_window`, and in incrementals | Not a bug. The promise is for full backups, and the window is there to keep such rows |
| The second is not checked | [Fixed](bugs/second-was-never-verified.md). Nodes also read log back from it before they delete theirs |
| Slower backups and restores | Not looked at. It is a matter of speed |

## Contradictions

| What the reader found | Outcome |
|---|---|
| On demand with credentials that only read | The manual is corrected, and the product is not. Without a pin, an expiry could take pages under the new shard's saved writes, and that promise is the stronger. The refusal says so |
| Log that only the second holds is deleted | Not a bug. It is archived there. The guarantee now says so |
| The README has fewer assumptions | The one about copies is gone. For the rest, see the first table |
| Deleting by hand | The rule now names its two exceptions |
| Cold objects count as lost, or do not | The manual is corrected. A folder that is merely absent now [counts as lost](bugs/lost-kept-backup-passed-for-cold.md) |
| Unreadable backups | [Fixed](bugs/verification-stopped-at-a-refusal.md) for verification. Expiry still stops, since it cannot know what that backup needs |
| The grace | The manual is corrected. The pin for a possible original now does what the grace could not |
| What finishes an upgrade | Not a bug. In both ways, all nodes can read frames before any is written |
| A sequence created past the target | Not a bug. It is gone, like every other object created then |
| A rollback while a node is down | Not a bug. A silent machine may hold a running node, so the refusal is needed |
| A rollback finishes by itself | It does. The wait afterwards is that of any election, and is listed with those |
| A restored folder refuses to join | Not a bug. `resync` replaces its contents first |
| Rewritten tables in `log` | Not tried here |
| What `backup_keep` counts | The manual is corrected |
| Settings without a schedule | The manual is corrected |
| Complete, or reported as complete | Not a bug. The manifest makes a backup complete, and the command also waits for proof that it went to the right place |
| Everything is encrypted | [Fixed](bugs/plain-reports-and-unlogged-expiry.md) for reports. Findings are plain only [while 0.5.0 leads](bugs/sealed-findings-hid-damage.md) |
| Reading the past needs a window | Not a bug. A read-only copy reads it without one |

## Warnings under the default settings

| What the reader found | Outcome |
|---|---|
| `salvage` misses a key that was inserted again | Fixed: such rows are `Back` or `Doubtful` |
| `salvage` includes too much, and fires triggers | Only a person knows which deletion was right, and the command only prints statements |
| A restore from a repository that is behind | See the first table |
| A position that two histories have | Not a bug. It means the present history, as `log` prints it, and the plan names the other |
| An incremental that failed verification | [Fixed](bugs/restore-used-a-doubted-incremental.md) |
| A restored shard repeats numbers | See the first table |
| `status` does not see damage | Not a bug. Only reading shows it, which `verify_interval` does. Archive tiers are [fixed](bugs/archive-tier-passed-for-restorable.md) |
| A copy of whole disks | [Fixed](bugs/copy-of-whole-disks-expired-backups.md) |
| Payments during a rollback's first step are given up | Not a bug. A rollback gives up every commit past its target, and the archive keeps them |
| Expiry may remove a cold backup | Not a bug. It goes only once it is older than all that were asked for, unless it is kept |
| While the first is away, nothing is checked or backed up | [Fixed](bugs/no-backup-while-the-first-was-away.md) for the schedule. `backup create` is open: `test_a_backup_by_hand_goes_to_the_second_while_the_first_is_away` |
| The nodes' keys can delete | Not a bug. Expiry needs that, and a key without the right works too |
| Unprotected restores, and no schedule | Not a bug. Such a restore fails and loses nothing. A new shard restores from its archive alone |
| The expiry of 0.4.0 | [Fixed](bugs/old-expiry-took-kept-backups.md) |
| A new place lacks abandoned histories and cold backups | Not a bug. They stay in the old place until a person deletes that |
| `FOR ALL TABLES` publishes salvaged rows | Not a bug. They are tables, as in PostgreSQL, and it has published those rows before |
| Local copies are not encrypted | Nor are the nodes' folders. That a killed `salvage` leaves its copy running was not worked on here |
| A rollback brings old passwords back | Not a bug. Roles are part of the database |
| No encryption without a key | Not a bug. A key that the user has not kept would make every backup useless |
| A release leaves the second's copy kept | Not a bug. One command must not end both copies, and it prints the other step |
