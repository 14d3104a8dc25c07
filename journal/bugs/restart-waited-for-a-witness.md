# With two members and the repository away, a restart of the others stops the shard

**Found by** the torture run: seed 27105 on `83e8d13`, as `no progress`. Open.

**How it showed.** The repository hung, and three of five nodes were down. The last standby lost power, and the primary its disk. Both came back, and waited for the others or the repository. Nothing was lost.

**Cause.** That wait is the defence against [an etcd that has gone back in time](etcd-snapshot-with-the-archive-away.md). The primary could have moved the sync set to the silent nodes, and saved writes with them,
before etcd went back and its disk was lost. The two that answer would then hold the same bytes as here, and neither had kept watch.

**Not chosen.** Trusting etcd ends the stop, and loses those writes after a snapshot. Teaching the torture run to excuse the state would hide a stop of a shard that has all it needs, so it still reports it.

**Test.** `test_three_of_five_restart_without_the_repository`, which is expected to fail.
