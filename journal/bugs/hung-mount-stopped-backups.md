# A hung mount on one standby stopped backups and copies in silence

**Found by** the outside check of backups.

**How it showed.** No scheduled backup was taken, or none reached the second repository, for as long as the mount hung. `status` was healthy.

**Cause.** Calls to a folder could be stopped, but had no limit of their own. The last report of the copies had no age, and outlasted its holder.

**Fix.** A call fails once no call to that folder has ended for 30 s, or after ten minutes. One fixed limit would have failed every upload on a slow link. A call that was given up stores and removes nothing more, since its caller reuses the memory. A standby whose mount hangs refuses backups and the duty to archive. "Has every backup" lapses unless a look renews it.

**Test.** `HungFolder.EndsEachCallAndStoresNothingThatWasGivenUp`. The handing over was tried with a silent FUSE mount, which takes minutes, and has no test here.

**Cost.** Commands too start a thread for each call. After 512 calls that never return, a node must be restarted.
