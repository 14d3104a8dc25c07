# Two more ways in which an incremental could lack pages

**Found by** reading, in the outside check of the tools. Neither was shown on a real shard.

**How it would show.** A restore from the incremental brings a free page back alive from its parent, as in `free-pages.md`.

**Cause.** The mark `exact` said only who began a backup, so the pieces of a node of 0.3.0 that carried it on for a while were taken over. And when the newest backup's
manifest was damaged, the parent was an older one, though a rollback to the newest may have blanked pages that are alive there.

**Fix.** A lease is now one byte longer, and a backup whose folder has leases of both sizes is not exact. With a newer backup damaged, the next one is full.

**Test.** `Proof.AnIncrementalThatAnOlderReleaseCarriedOnIsNotExact`, `Proof.NoIncrementalReachesPastADamagedManifest`.

**Cost.** That byte, which 0.3.0 ignores. If the restored backup's whole folder is lost instead, only `backup verify` finds what the incremental lacks.
