# A standby on an older disk showed fewer commits than before

**Found by** the tester of the core.

**How it showed.** With the shard's own etcd, n1 was cut off, and n2 led and saved 20 payments, which n3 showed. Then n2 lost power, and n3 came back on an older disk. It followed n1, and served without them, while n1 rightly saved nothing.

**Cause.** A standby serves once it has replayed all that its primary has saved, which covers what it showed before only if etcd names the newest primary. The older disk had taken etcd back with it.

**Fix.** After its start, a standby on a machine of etcd lets nobody in while its primary's watch is broken. It takes log meanwhile, so it can join the sync set, which mends that watch.

**Test.** `test_a_standby_on_an_older_disk_shows_nothing_from_a_deposed_primary`.

**Cost.** Such a standby serves only once a primary that was cut off for five seconds hears a synchronous standby again.
