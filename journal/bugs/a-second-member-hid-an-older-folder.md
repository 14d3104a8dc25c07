# Between one member and two, an older folder led

**Found by** the outside check of the core, in four ways. Each lost saved writes in silence.

| The primary returns on an older folder | Cause | Fix |
|---|---|---|
| A new member has yet to join, and then starts | The newcomer won, and only the primary reads its own mark | While the shard grows, no other node leads after the primary has restarted |
| The same, and its marks went back too | Only a shard of one member looked at the archive | So does one that grows |
| etcd goes back too, to before the shard grew | The mark was removed when a standby joined | The machine keeps the epoch of each change of members in a shard of one or two |
| etcd goes back too, to before the last standby was removed | That step leaves no notice, and both members answered | The same, and a pair whose primary has restarted looks at the archive |

**Tests.** `test_a_newcomer_does_not_help_an_older_folder_to_lead` and `test_a_pair_does_not_forget_that_its_primary_went_on_alone`. The third row shares its fix with the fourth, and has no test of its own.

**Cost.** After a crash, a growing shard waits for its repository as a single node does. If its primary restarts and cannot lead, the newcomer needs `--accept-data-loss`. A repository that hangs delays a pair's election by one timeout.
