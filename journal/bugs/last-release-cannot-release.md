# The command of 0.5.0 cannot release a backup that 0.6.0 has kept

**Found by** the outside check of backups. It is open.

**How it showed.** `backup keep ID --release` of 0.5.0 reports success, and 0.6.0 still lists the backup as kept.

**Cause.** 0.6.0 stores the word twice, so that [the loss of one object releases nothing](moved-backup-lost-its-log.md). 0.5.0 removes only the mark under `kept/`.

**Why it stays.** Take two runs. In one, 0.5.0 removes the mark. In the other, the repository loses it. 0.5.0 writes nothing else and tells no node, so the two are equal to every later reader. Either both release the backup or neither does, and keeping too much is the smaller harm.

Nor can 0.5.0 safely be made to refuse. It refuses only if it sees no mark. But that mark, by the very key that its release removes, is the only thing that its expiry looks for between deciding and taking a backup's plan. Without it, an expiry that is under way removes a backup that `backup keep` has just promised.

| Weighed in place of the mark | Why not |
|---|---|
| A pin, or pulses that 0.5.0 cannot read | Its expiry reads both before it decides, so the race stays. Either also stops an expiry of 0.5.0 on another machine for good |
| A made-up child that has the mark | The same race |
| A folder at the mark's key, which 0.5.0 cannot remove | It does nothing on S3 |

**Test.** `test_the_last_release_releases_a_kept_backup_or_refuses`, which is expected to fail.

**A second reading** compared the repository before and after a release by 0.5.0. Only the mark had gone, and the node had logged nothing. So the two runs are alike.
