# An interrupted expiry of 0.4.0 leaves broken backups

**Found by** the work on [copies that are sent no removals](expirys-mark-hid-backups-in-a-copy.md).

**How it shows.** The backups that it meant to remove list as `broken`, and `backup verify` fails, until an expiry removes them.

**Cause.** 0.4.0 marks a backup, takes its log, and takes its plan last. Later releases go by the plan.

**Why no reader can tell.** Take two runs. In one, the expiry of 0.4.0 ends early, after it has removed some log. In the other it finishes, a copy of the repository is sent its uploads and none of its removals, and that copy then loses the same log.
Marks, cut, plans, pieces and log are the same in both places. Verification must fail in the second, and so does in the first. To go by the mark wherever log is missing would turn this false alarm into a loss that nobody is told of.

**Fix.** [The upgrade](../vetting-the-upgrade.md) ends such backups, once, in the shard's own repository. They were meant to go and no longer restore, and each is logged.

**Test.** `test_an_interrupted_expiry_of_an_old_release_leaves_nothing_broken`.

**A second reading** ran both expiries of 0.4.0 on copies of one repository. They removed the same log and stored the same cut, and the finished one stored nothing after it. So the two runs are alike.
