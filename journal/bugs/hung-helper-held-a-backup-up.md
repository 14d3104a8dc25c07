# A standby whose mount hung held a backup up for ten minutes

**Found by** reading the code.

**How it showed.** The backup waited for that standby's share.

**Cause.** A node that shared the work waited for the repository as long as the one that ran the backup.

**Fix.** It waits 15 s, or for the one call that hangs, and gives its share back.

**Test.** `Backup.AHelperWhoseMountIsAwayLeavesItsShareToTheRunner`.

**Cost.** After a longer outage of the whole repository, the backup may finish on one node.
