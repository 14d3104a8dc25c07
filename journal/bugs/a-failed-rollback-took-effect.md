# A rollback that had failed took effect

**Found by** the outside check of the core.

**How it showed.** `rollback NODE` to a restored folder failed at its write to etcd. The operator dropped the plan, and did what `status` said: `resync NODE`, and then `recover-etcd`, since the election waited.
That exited 0, and every node discarded the saved and archived commits past the target.

**Cause.** The command began the new timeline in the folder before it recorded it in etcd. The folder kept that timeline as the seed of its resync. So it looked as if etcd had gone back in time, and the recovery ranked that log first.

**Fix.** The timeline is recorded first, as in a rollback of a running shard. A command that is cut short after that can be repeated, as before.

**Weighed, and not taken.** Cutting the timeline from the folder when it becomes a seed would mend this one path, and leave a timeline about that nobody recorded.

**Tests.** `test_a_restored_folder_whose_rollback_was_not_recorded_never_leads`, which failed without the fix, and `test_a_rollback_to_a_restored_folder_can_be_repeated`.
The first passed on the old code until it also restarted etcd: the other nodes had elected without hearing the seed.

**Cost.** None.
