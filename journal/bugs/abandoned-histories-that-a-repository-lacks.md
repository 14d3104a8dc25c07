# A repository misjudged abandoned histories that it held only in part

**Found by** the outside check of the operator's tools.

**How it showed.** A second that was added after a rollback restored a given-up time without its payments, and failed the verification of a sound kept backup. Under Object Lock, a kept abandoned backup did not restore.

**Cause.** A rollback was known only by its abandoned log, which is not copied, and verification wanted all of that log. A stream whose objects were all hidden passed for one that had lost its history.

**Fix.** The copy leaves a landmark with the times of the given-up commits. The verification of such a backup asks only for its own log. A stream counts only if it has a chunk.

**Test.** `TwoRepositories.ANewOneRefusesATimeThatWasGivenUp`, `AKeptBackupOfAnAbandonedHistoryIsCopied` and `Archive.PassesOverAStreamOfWhichOnlyEmptyFoldersAreListed`.

**Cost.** None.
