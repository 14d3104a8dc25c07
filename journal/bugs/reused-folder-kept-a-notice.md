# A reused folder kept the old shard's notice

**Found by** the tester of the operator's tools. A new shard that was made with `restore --reuse` later waited for a dead machine that it did not need.

**Cause.** The restore left the file `notice`, and the new shard counts its generations from the start.

**Fix.** The restore removes it. A rollback begins a new era, so it needs none either.

**Test.** `test_a_mistake_is_found_mended_from_a_copy_and_rolled_back`, and the tester's script.

**Cost.** None.
