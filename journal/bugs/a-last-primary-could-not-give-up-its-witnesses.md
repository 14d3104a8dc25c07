# A primary that had lost everything else could not go on

**Found by** the outside check of the fixes to elections. No release has it.

**How it showed.** Both standbys and the repository were lost. `node remove` advised `failover --accept-data-loss`, which answered "n1 is already the primary". `backup init` did not help, since a node takes a new repository only at its start.

**Cause.** A removal now [needs a witness](standbys-elected-behind-a-lone-primary.md), except on a timeline that accepted a loss. A forced failover accepted one only if a write could be lost, and this primary had them all.

**Fix.** With `--accept-data-loss --without-repository`, a primary that hears no other member begins such a timeline. The refusal names both flags.

**Test.** `test_a_primary_goes_on_after_its_standbys_and_the_repository_are_lost`.

**Cost.** That timeline counts as a loss of data, although it keeps every write.
