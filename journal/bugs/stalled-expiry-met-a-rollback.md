# An expiry that stalled through a rollback deleted the new history's log

**Found by** the outside check of rollbacks.

**How it showed.** It went on after the rollback, and nothing restored the shard any more.

**Cause.** It applied the positions that it had chosen to whichever history was the newest by then.

**Fix.** Before each backup and before the log, it checks that the shard has not gone back. It then removes only from the streams that it listed in that check.

**Test.** `TwoRepositories.AnExpiryThatStalledThroughARollbackTakesNothing`.

**Cost.** A stall between that check and the one removal after it can still take an older backup.
