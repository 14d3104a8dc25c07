# A test's etcd could lose its port

**Found by** one run of `shard_test` on a busy machine, in which one test failed and the run took 60 s longer. Its output was not kept, so the cause is inferred.

**Cause.** `InEtcd` is the only fixture there that waits 60 s. It picks free ports from the range that outgoing connections use, and etcd ends if one is taken first.

**Fix.** It starts etcd again on other ports if that has ended.
