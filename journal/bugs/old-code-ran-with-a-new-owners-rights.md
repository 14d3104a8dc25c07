# An old snapshot's function or view ran with the rights of today's owner

**Found by** the outside check of functions and triggers. A plain role kept a snapshot, made its `SECURITY DEFINER` function harmless, and had a superuser take that over. Calling it then made the role a superuser. `tideline.as_of` needed no open transaction.

**Cause.** The text came from the snapshot's catalog, and the owner from the newest. Reading the code showed three more such mixtures, and the tests confirmed them. Dropped code ran as its caller. `SECURITY INVOKER` did not reach an old snapshot. And a new grant or ownership reached a text, a column or rows that had been removed before it.

**Fix.** Code runs as its owner only while the newest catalog still lends that owner's rights to it. Otherwise it gives `40001`, and in the past `42501`. A superuser gains nothing by it, so may still run it: a function as its former owner. A right that is newer than the snapshot counts only if the object still has that text, those columns and that tree. A dropped function gives `40001` too, so that clients retry after a migration.

**Test.** `OldCodeTest.*`, each under an old snapshot and in the past.

**Cost.** A plain role cannot use a view or a definer function at a moment before it changed hands.

**Rejected.** Always running as the snapshot's owner. Giving a view to a weaker role takes rights away, which must count at once.
