# A restored shard whose first primary was lost early never archived

**Found by** the audit, as the price of another fix.

**How it showed.** `status` asked for `backup init`.

**Cause.** Only the first primary, or one with the log from zero, could make the repository.

**Fix.** A primary that may make it says so with its tally. A node that has heard that, and of no archive since, may too.

**Test.** `test_a_restored_shard_archives_though_its_first_primary_never_did`.

**Cost.** One more byte in a reply, which 0.3.0 ignores. A node forgets it at a restart; if all restart first, `backup init` is still needed.
