# The checks that 0.5.0 loosened, or lacked

Someone who wrote none of them read each change, and asked whether the check is as strict as before.

## Changed checks

| Check | Verdict |
|---|---|
| `wrong restore` excuses a blank or torn page of a restore on demand, if replay takes it past the target | **Kept.** The node's own later write may be cut short, so the first form was wrong. Pages past the target were never compared, and the rows still are. **One gap is closed:** a page that was torn in both restores compared as equal. The plain restore may now have none |
| Simulated rollbacks repeat a command whose primary gave way | **Kept.** It needs that event and a new timeline. A needless giving way is not noticed in this scenario |
| Tests on real nodes repeat a `rollback` that a silent node refused | As strict. Only that refusal is repeated, and the command must then succeed |
| `log deleted` accepts the second repository's chunks, by name | **Was weaker, and is mended.** Chunks of a timeline counted past its end, so abandoned log could stand in for later log |
| The limit on processor time is up to 30 times higher | As strict. It grows only with `--years`, and an endless loop passes any limit |
| The differential tests count refusals apart | As strict as in 0.4.0: what `peers.py` excuses has not changed, and refusals are capped. The cap of 2% belongs to a new test. By reading, the excuse for Unicode is narrow, and the test of portals compares nothing after a transaction has failed |
| PostgreSQL's pruning is off in the test of partitions | As strict. The reference then reads every partition, and Tideline still prunes |
| The outside check with losses never passed beside an old repository | It passed once on 0.6.0, with the seed that had failed (50812): an old repository, an accepted loss and two rollbacks, with 10,121 writes judged. **It is still short:** it ended itself after 110 of 200 s, which it does at its limit on disk space. The episode now runs `backup init`, as the manual says |
| Outside scripts were adapted, or not run | **Weaker, and open.** [The last run](checks-0.6.0.md) lists those whose set-up fails, and the six for 2 TiB |
| The analyzer has a ninth of its budget in `tests/` | **Weaker, and kept.** It has all of it in `src/` |
| CI does not build the profile-guided package | **Weaker, and open.** Only `make package` tries those compiler options |
| The torture run takes times from the node's clock | **Was weaker, and is mended** by `test_a_restore_goes_by_the_clients_clock` |
| Tests skip under CI | **Mended.** A missing mount or a missing root now fails, as a missing release or MinIO does. Five C++ cases still skip for what the machine is: a sanitizer (two), no io_uring or one processor (two), no tmpfs. So does one on a nearly full disk |

## Syncs and guards that had no test

Each was taken out, and its new test then failed. `SyncWatch` shows a test which files a thread syncs between two fault points.
A new fault point would have done too, but changes what every seed of the fault runs does.

| Taken out | Test |
|---|---|
| The sync of a fetched page before its version | `IsSyncedBeforeItsVersionWhenItIsFetched` |
| The same for a write over an absent page | `IsSyncedBeforeItsVersionWhenItIsOverwritten` |
| The sync of a new pack's name | `SyncsAPacksNameBeforeItDiscardsTheOldFiles` |
| The sync of a new patch file's name | `HasItsNameSyncedBeforeItCounts` |
| Marking a frame dirty before its record has a place | `IsDirtyBeforeItsRecordHasAPlace`. A full log buffer holds the writer in that window |
| A keepalive's wait for the lease in a new timeline | `NamesANewTimelinesPositionOnlyOnceItsPrimaryHasRenewedTheLease` |
| Echoing no probe after a fence | `AnswersNoProbeAfterAFence` |
| A batch's dependence on what it overwrites | `ABatchDependsOnTheCommitThatItOverwrites` |
| Replay asks under the latch whether a page is torn | `AnEditMendsAPageThatWasFoundTornWhileItWaited` |
| A task that waits for a frame wakes the evictor | `MemoryThatComesBackWakesAWaiterAtWhicheverMomentItComes` |
| The stop token of a replay that waits for room | `AStopEndsAReplayThatWaitsForRoomAmongTheEdits`. The fault itself was a second look at that room, which is gone |
| A failed read of patch files is no damage | `test_a_failed_read_of_the_patch_files_is_no_damage`. A promotion waits for that read, so it cannot fail later |
| The long wait of `restore-point` | `ConfirmsARestorePointThoughThatTakesMinutes`, in simulated time |
| Every node rewinds after a rollback; a rewind's stored list | `EveryNodeRewindsAfterTheRollbackOfARunningShard` and `CopiesAgainThePagesWhoseVersionsFellBeforeTheyWereSynced`, which are not new |

## Still without one

| What | Remark |
|---|---|
| The whole chain of a slot's lease across histories | Both of its guards now have tests |
| NFS, a real S3, 2 TB | None is at hand. The reading of NFS's options has a test |
| A resync's mark; two rules of election | The simulator misses them. The first has `ResumedResync`; the others' tests in `tests/shard` were not tried again |
| The full torture run, also under sanitizers | See [the checks of 0.6.0](checks-0.6.0.md) for what has run |
