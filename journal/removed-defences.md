# Removed defences

A test that cannot fail proves nothing. Each defence below was removed alone in a scratch copy, and the
tests of the folders concerned were run up to the first failure. Where none failed, a test was written and
the removal repeated; those tests are marked *new*. [torture.md](torture.md) has the same for the torture run,
which was not part of this.

Of 56 removals, earlier tests caught 39 and missed 13. For the 4 marked †, reading showed no test, so one was
written before the removal was run. All 56 are caught now.

| | Removed | Caught by |
|---|---|---|
| I1 | Logging that a page was cleared | `Replay.ParallelEqualsSerialEqualsThePrimary` |
| I1 | Recomputing the checksum before a write | *new* `ChangeDeathTest.AnEditThatBypassedTheLogNeverReachesTheDisk` |
| I2 | Skipping an edit that the page already has | *new* `Edit.APageThatIsAheadKeepsItsLaterBytes` |
| I2 | Applying deferred edits to a torn page | `Replay.MendsPagesTornBetweenAnyVersions` |
| I2 | One record for a row and its earlier version | `ModelTest.AnyPrefixOfTheLogIsExactlyItsCommits` |
| I3 | Raising the ceiling before a write | `PageCache.NoPageOnDiskIsPastTheCeilingAndRedoStaysBehindSaved` |
| I3 | Waiting for the local flush before an eviction | `Rewind.CopiesOnlyDivergedPagesAndEndsEqual`, and now directly by `Eviction.WritesNoPageBeforeItsLogIsDurable` |
| I3 | Refusing a log that ends below what it had reached | `Recovery.RefusesMissingOrShortenedSegmentsAndKeepsTheRest` |
| I4 | Counting deferred edits as owed | `Replay.EditsToColdPagesWaitForACheckpointButShowEverywhere` |
| I4 | Counting the pages that a step of the sweep left out | *new* `Checkpoint.EachStepOfTheSweepRecordsOnlyWhatIsOnDisk` |
| I4 | Keeping a page dirty that changed during its write | `Replay.ParallelEqualsSerialEqualsThePrimary` |
| I4 | Flagging a written file for the next sync | *new* `Checkpoint.SyncsThePagesBeforeItMovesTheRedoPointer` |
| I4 | Aiming at saved, not at flushed | `PageCache.UnsavedPagesStayOffTheDiskAndOnTheNode` |
| I4 | Dating a dirty frame before its record (it was dated 1 MiB late) | `PageCache.AStopOrAnInterruptEndsACheckpointThatQueuesBehindTheSweep` |
| I5 | Unlatching a page before waiting for a standby | *new* `Checkpoint.HoldsNoLatchWhileItWaitsForAStandby` |
| I5 | Evicting unsaved pages when no frame is left | `PageCache.NoPageOnDiskIsPastTheCeilingAndRedoStaysBehindSaved` hangs |
| I6 | Hiding commits past the snapshot | `IsolationTest.OnlyReadCommittedSeesLaterCommits` |
| I6 | Publishing a batch only when every worker is done | `Replay.ParallelEqualsSerialEqualsThePrimary` |
| I6 | A reader's wait for replay to pass what it has seen | `Replay.TimeOnlyMovesForwardsForAReader` |
| I7 | Depending on a commit that was read | `IsolationTest.ASessionDependsOnTheCommitsItHasSeenAndNoOthers` |
| I7 | Depending on a commit that was overwritten | The same |
| I7 | Depending on a sequence's range | `StoreTest.ASequenceNeverRepeatsAcrossRollbacksAndRestarts` |
| I7 | Depending on what helper threads read | *new* `HelperTest.HoldOutputForWhatOnlyTheySaw` |
| I7 | Depending on the catalog's last commit | *new* `SessionTest.HoldsWhatTellsOfAnUnsavedChangeToTheCatalog` |
| I7 | Holding the rows of a suspended portal | *new* `SessionTest.HoldsWhatCursorsAndCopyLearnOfAnUnsavedCommit` |
| I7 | Holding an error | `SessionTest.HoldsOutputThatDependsOnAnUnsavedCommit` |
| I7 | Holding a tag that reports skipped rows | The same |
| I7 | Asking the session before replies are sent | `Protocol.APipelinedTransactionCostsOneReadOneReleaseAndOneWrite` |
| I8 | Waiting until copied pages are saved | `PageCache.UnsavedPagesStayOffTheDiskAndOnTheNode` |
| I8 | Archiving only saved log | `Archive.HoldsOnlySavedLog` |
| I8 | Replaying only what the primary calls saved | `Stream.SavesOnlyWhatACountedMemberHasFlushed` |
| I9 | Needing a standby's flush | The same |
| I9 | Counting only members of both sync sets | `SyncSet.CountsOnlyMembersOfBothSetsUntilASwapIsSettled` |
| I9 | The node's wait until a new sync set holds all that is saved | *new* `test_a_new_sync_set_is_recorded_only_once_it_holds_all_that_is_saved` |
| I10 | Distrusting a restarted node | `Election.NeedsTheOtherHalfOfARestartedNodesPair` |
| I10 | Saving an inherited tail only behind the new timeline | `Stream.TheInheritedTailIsSavedOnlyBehindTheNewTimelinesFirstRecord` |
| I10 | Ending the turn on a newer promise | `Standing.ANewerPromiseStopsTheTurnBeforeItReturns` |
| I10 | Refusing to start a timeline twice | `Log.NeverStartsOneTimelineTwice` |
| I11 | Confirming leadership before a read | `Leadership.IsConfirmedForWhatACommitDoesNotProve` |
| I11 | Taking only an answer to a later probe as confirmation | *new* `Stream.AnAcknowledgementFromBeforeTheQuestionConfirmsNothing` |
| I11 | Catching up before serving | † `test_a_restarted_standby_serves_nothing_older_than_it_has_shown` |
| I12 | The archive's claim on the log | `Retention.KeepsWhatAnyoneNeeds` |
| I12 | Holds | The same |
| I12 | Admitting a write before it is logged | `AdmissionTest.AFullDiskRefusesWritesUnloggedButNotCommitsOrDrops` |
| I12 | Keeping what others need when catching up by pages | `Rewind.ALongAbsenceIsMadeUpByPagesAndAShortOneByLog` |
| I12 | Telling a standby what the others need | † `Stream.TellsAStandbyWhatTheOthersNeed` |
| I12 | A standby's hold for an absent member | † `test_a_standby_keeps_the_log_that_someone_absent_needs_through_a_crash` |
| I12 | A standby's hold for the archive | † The same |
| I13 | Waiting for the archive before the manifest | `Backup.IsNotCompleteUntilItsLogIsArchived` |
| I13 | Seeing every piece in the repository | *new* `Backup.IsNotCompleteIfAPieceVanishedMeanwhile` |
| I13 | Raising the end mark to the newest page | `Backup.TakenUnderLoadItRestoresToEveryLaterPoint` |
| I14 | Marking the node as rewinding | *new* `Rewind.IsMarkedBeforeItCopiesAndSyncsBeforeItCuts` |
| I14 | Syncing copied pages before the cut | *new* The same |
| I14 | Raising the consistency point after a rewind | `Rewind.CopiesOnlyDivergedPagesAndEndsEqual` |
| I14 | Marking the node as resyncing | `Rewind.AnInterruptedResyncIsNeverTakenForARewind` |
| I14 | Raising the consistency point before each batch of a catch-up | `Rewind.AnInterruptedCatchUpByPagesIsFinishedByReplay` |

After the checkpointer, restore and the confirmation of reads were reworked, 43 of these were removed again, and
each was still caught. Defences that came later, or were not tried before, were removed too:

| Removed | Caught by |
|---|---|
| Comparing a page with its noted position | `LostWrite.IsNeitherReadNorBuiltOn` |
| Syncing the positions | `LostWrite.PositionsAreSyncedWithThePages` |
| Noting a loaded page's position | `LostWrite.PositionsThatAreMissingAreLearntFromThePages` |
| Dropping positions past the end of the files | `Rewind.ForgetsThePositionsOfDivergedPagesPastTheEndOfTheFiles` |
| Leaving the log closed beside a new control file | `Control.OneThatIsLostLeavesTheNodeUnusableAndItsLogUntouched` |
| Raising the ceiling over a patch; syncing a patch file | *new* `Patches.AreSyncedAndUnderTheCeilingBeforeTheyCount`, `Patches.AComparisonExcusesATornPageThatAPatchWillMend` |
| Holding the redo pointer for patches from before a restart | `Patches.FromBeforeARestartHoldTheRedoPointerUntilItCanPassThemAll` |
| Keeping a patch until the redo pointer is past its goal | `Patches.SmallChangesMoveTheRedoPointerWithoutWritingPages` |
| Checking that a patch file is the one named | `Patches.AFileThatIsMissingDamagedOrAnotherIsNoticed` |
| Counting a cleared page as wholly changed | `Patches.AnyCrashLosesNothingOnAPrimaryOrAStandby` |
| Copying patched pages in a catch-up; dropping patches with the log | `RewindWithPatches.CatchingUpByPagesCopiesThosePatchedTooThoughTheyChangedNoMore` |
| Copying pages whose patches diverged | `RewindWithPatches.AnAcceptedLossOfSavedChangesTakesTheirPatchesAway` |
| Taking an echo only from a counted member | `Stream.EitherAnEchoOrAnAcknowledgementConfirmsLeadership` |
| Depending on a duplicate behind a lock | *new* `SessionTest.HoldsADuplicateOfAnUnsavedRowThatAnotherHasLocked` |
| Dropping inherited patches with the redo pointer's first move | *stricter* `Patches.FromBeforeARestartHoldTheRedoPointerUntilItCanPassThemAll` |
| Making no patch before replay is consistent | *new* `Patches.AreNotMadeUntilReplayIsConsistent` |
| Writing a page whose deferred edits began before then; counting a torn page as wholly changed | *new* `Patches.DoNotLeaveAPageTornOnDisk` |
| Owing a patched page until its file is recorded | *new* `Patches.StillOweTheirPagesToARequestedCheckpointUntilTheyCount` |
| Raising a file's reach to its newest patch | *new* `Patches.StateAReachThatCoversChangesPastTheirGoal` |
| Owing a patched frame from the goal on | `Patches.SmallChangesMoveTheRedoPointerWithoutWritingPages` |
| The same for a chain | `Patches.SpareAStandbyReadingThePagesThatItDoesNotHold` |
| Noting the blocks that replay changes, that it clears, or that loading changes; owing inherited patches from the start; never overwriting a live patch file | `Patches.AnyCrashLosesNothingOnAPrimaryOrAStandby`, for each |
| Writing whole pages when a patch file does not fit | *new* `Patches.GiveWayToWholePagesOnAFullDisk` |
| Making no patch while writes are refused | *new* `Patches.LeaveTheLogsReserveAlone` |

No unit test notices these going:

| Removed | Remark |
|---|---|
| Syncing the folder of a new patch file | The torture run catches it: `needless resync` in `whole_shard_crash` (seed 51200, `redo_time=300ms`) |
| Counting live files against the patches' room | Each step's own limit. Only a restart's time is at stake |
| Echoing no probe after a fence | The connection is closed too. Reasoned, not shown |
| A batch's dependence on the rows that it overwrites | Its statement has read them. Reasoned, not shown |

Most misses were of two kinds. Some steps matter only when power is cut or a crash falls between two
checkpoints. Others are wiring in `node`, where the simulation checks the decision but not its use.

Not covered: marking a frame dirty just *after* its record is logged. That window is a few instructions wide,
and no fault point can sit under a latch.
