# An encrypted repository had plain reports, and expiry by hand left no audit line

**Found by** the outside checks of backups and of operations.

**How it showed.** Reports and findings could be read and forged without the key. No node logged who had deleted backups.

**Cause.** Reports were left plain for auditors, against what the manual says of encryption. Commands that work on the repository called no node.

**Fix.** Reports are sealed like any object. So are findings, [unless 0.5.0 leads](sealed-findings-hid-damage.md). A plain report of 0.5.0 can still be read by name, but its pass no longer counts. Commands that are given the shard tell every node that answers.

**Test.** `test_an_encrypted_repository_has_no_plain_reports` and `test_the_nodes_log_an_expiry_by_hand`.

**Cost.** Auditors need `backup report`. 0.5.0 takes a sealed report for a damaged one. With `--repo`, no node is told.
