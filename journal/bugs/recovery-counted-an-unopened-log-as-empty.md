# `recover-etcd` counted a log that was not yet open as empty

- **Found by** the search for causes of flaky tests.
- **How it showed.** Just after a node's start on a slow disk, the command said that the archive held writes which no node had, and advised `--accept-data-loss`. Twenty seconds later it succeeded.
- **Cause.** A node answers other members only once it has opened its log and read its machine's marks. But it carried commands out as soon as it had joined, and counted its own report.
- **Fix.** `recover-etcd` and the plan of a forced failover wait for that moment too. The second was only read, and has no test.
- **Not chosen.** Opening the log before joining. The node's port would refuse connections meanwhile, which `rollback` takes for a stopped node.
- **Test.** `test_a_recovery_waits_until_its_node_has_opened_its_log`.
- **Cost.** Those commands wait for up to 30 s, and then ask for a retry.
