# After an etcd with users had lost its data, `recover-etcd` timed out until the nodes restarted

**Found by** the tester of the operator's tools.

**How it showed.** etcd was started empty, with the same users. Commits went on, but the nodes' requests all timed out, so the record could not be rebuilt.

**Cause.** A node logged in anew only when its token was refused. A token names the length of etcd's log, and an etcd whose log is shorter waits for that, and does not refuse it.

**Fix.** A token is also dropped after three timeouts in a row. One would do, but logins are costly, and would then pile up on an etcd that is merely slow.

**Test.** `test_nodes_log_in_anew_to_an_etcd_that_has_lost_its_data`.

**Cost.** One more login after etcd has been silent for some seconds.
