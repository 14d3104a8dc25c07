# A `rollback` that root ran left a shard that could not start

**Found by** the tester of the operator's tools. The log, two other files and the repository's claim belonged to root. After a `chown` of the data folder, archiving still failed on the claim.

**Cause.** The command opened both places itself, and never asked to keep their owners. Every other command that writes to either does.

**Fix.** It asks before it opens them.

**Test.** `test_a_rollback_by_root_leaves_the_service_its_files`, which failed before.
