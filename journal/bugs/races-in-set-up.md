# Five tests raced with their own set-up

**Found by** whole runs of the tests at a load of about 100. No promise broke.

| Test | Cause | Now |
|---|---|---|
| `test_one_old_file_expires_nothing` | A node came back with its odd value before the files had first agreed, so the shard had no value to differ from | It waits for that agreement, and for `status` to name the file |
| `test_a_copy_of_the_shard_uses_its_repository` | Copied 60 ms after its first start, the node had not yet noted its archive, and founded a repository where the test was to put a link | The link is there from the start, and leads nowhere until the test says so |
| `test_a_switchover_waits_for_a_slow_commit` | Its fault slept inside a lock, so reports could keep an acknowledgement waiting past the switchover's 10 s | The same 3 s are spent in each sync of its log, under no lock |
| `test_a_reload_keeps_the_certificate_that_peers_accept` | A metric is gathered every 5 s, and etcd now starts later than its node's first look | It waits for the metric |
| `test_etcd_outlives_every_machine_that_it_began_on` | Found by CI on 78bd081. An empty member of etcd now takes a second to start, and the test went to delete its folder before there was one | The harness waits for each member that it starts |

With `pytest -v`, xdist 3.1 may run a worker off its main thread, where the fault runs cannot set their signal handler. `make test` does not pass `-v`.
