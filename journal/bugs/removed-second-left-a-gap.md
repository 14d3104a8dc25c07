# Removing the second repository early left a gap in the first

**Found by** the test of the fixes to backups.

**How it showed.** The first repository was away, and the nodes deleted log that the second had. `second_repo` was then removed. The first went on past a gap, and no earlier backup restored beyond it.

**Cause.** An archiver that found the log neither on its node nor in the other repository took it for lost, although the first's pin still named the place that had it.

**Fix.** Such an archiver waits while that pin is held for a second that the shard no longer has. The pin passes to a new second only once the first has reached the present timeline. `backup unpin`, which the manual gives as the next step, refuses meanwhile, unless the operator says that the former second is lost.

**The promise is the same as in 0.5.0.** Its guarantee said that log is deleted "only when it is archived". Its page on the second repository said that, while the first is away, nodes delete their log "once the second holds it, and no member lacks it", and it did so. "Either of its repositories" says both in one place.

**Not chosen.** Keeping log until both repositories have it would stop payments in a long outage of one, which 0.5.0 promised not to do. Refusing to start the node would leave no way out if the second is lost.

**Test.** `test_former_second.py`.

**Cost.** If one repository is lost while the other is behind, archiving needs one more command. `status` gives it.
