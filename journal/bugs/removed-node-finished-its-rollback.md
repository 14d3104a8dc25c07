# A node that was removed while it prepared a rollback made itself the primary

**Found by** the outside check from a record.

**How it showed.** No node served again.

**Cause.** The decision did not ask whether its leader was still a member.

**Fix.** It does, of the very record that it swaps.

**Test.** `test_a_leader_that_is_removed_meanwhile_decides_nothing`.

**Cost.** None.
