# Tests that changed between 0.5.0 and 0.6.0

Someone who wrote none of them read each change to an existing test, and asked whether it is as strict as before.
The expected failures named here are in `tests/known_issues/`. Each passes on 0.5.0, without the flag that it lacks.

| Test | Change | Verdict |
|---|---|---|
| `test_a_shard_restarts_without_one_machine[there]`, `test_a_region_that_returns_*` | Expect a wait, where an election was required | **The product does less**, to keep a replaced region out. The old requirement is in `test_open_waits.py` |
| `lose_together` in `test_sync_set.py` | Freezes etcd, where it restarted it | **The product does less.** All three old cases are in `test_open_waits.py` |
| `test_a_snapshot_passes_over_*`, `test_standbys_learn_from_*`, `test_an_older_disk_from_a_replacement_*` | Gentler set-ups | As strict about losses. **The product does less:** each old set-up required a change of the sync set that now waits. See `test_open_waits.py` |
| `TemporaryTest.GoesWithItsSession` | Its role may write | Same assertions, but **the product does less**. See `test_open_refusals.py` |
| `SecondSettings.RefuseOnePlaceTwice*` | No longer refuses a second repository without a key | **Weaker.** A cluster test shows that no plain one is begun, but the node starts (`test_open_refusals.py`). An existing plain one is accepted on purpose, for the move to an encrypted one |
| `test_a_repository_moves_to_another_place_and_key` | Expects a refusal, and deleted the old repository first | **Was weaker, and is mended:** the old case is back, with `--without-repository`. Going on without that flag was [the bug](bugs/a-swapped-repository-left-a-span.md) |
| `create_ledger` of the torture run | Up to three tries | **Slightly weaker, and kept.** A needless failover in the set-up is now only counted, since a stalled machine causes one too. A retry needs a new timeline, and a crash is still a violation |
| The simulator's `twin_restore` | Excuses a torn page that replay mends | **Weaker, and kept:** the old check failed sound restores. Replay must take the page past the target. One gap is left: a page that is torn in both restores compares as equal |
| `Losses.*` on `doubt_about`, `RecordMonitor.*`, `WayPast.*` | Removed or rewritten with their rule | Replaced by `rivals_test.cpp` and `rivals.pml`. Refused removals are still in `record_test.cpp`. No new unit test stands for the cases of one zone, an empty sync set and a first election |
| `test_a_signal_leaves_the_shard_as_it_was` | The leader waits for the signal, not ten seconds | As strict |
| `test_a_stale_block_is_refused_*` | Its set-up moved | As strict |
| `test_a_node_that_missed_a_rollback_needs_no_more_room_*` | Shows values that come back | Stricter: its old case must now pass, in `test_room_to_rejoin.py` |
| `Notice.*` | No list of etcd's hosts | As strict, but for the two cases of an outside etcd, which that function no longer decides |
| `Election.ALogOfAnUnclaimedTimeline*` | Writes on a claimed timeline outdate the record | Stricter |
| Removals, replacements and bars, also in the simulator | `--accept-one-copy` | As strict. The simulator always passes it, so only cluster tests meet the refusal |
| Two tests in `test_salvage.py` | Exit 1 in place of 0 | As strict: the same rows are required, and both results are incomplete |
| `ViewTest.GivesWhatItsQueryGave*` | `2.0` in place of `2`, and three more cases | Stricter. `query_corners.sql` compares such a join with PostgreSQL |
| `archive_end` of the torture run | Counts the second repository | As strict for every old run, since none had a second |
| `test_a_forced_failover_takes_what_only_the_second_has`, `test_upgrade.py` | More cases and releases | Stricter. Every check of 0.4.0 remains |
| Tests of earlier releases | `running_release` | Stricter: under `TIDELINE_REQUIRE_TOOLS`, a missing program fails them |
| `test_one_of_two_silent_witnesses_*`, `pay_past_a_frozen_n1`, `test_open_roles.py` | Wait for a state, or for a new message | As strict |
| `mesh_test`, `second_look_test`, `past_pages_test`, `given_numbers_test`, the harness and its reports | Follow an interface, or gain an option | As strict |
| The simulator's rollbacks and faults | More kinds of round | Same checks, but each seed takes a new course |
| `PausedFunctionTest.OutlastsTheRollbackOfItsTable` | Expects `40001` in place of a row that was rolled back | As strict. Where only rows are rolled back, a cursor still gives those that it had read ahead: 224 here and 225 in PostgreSQL |
| `test_only_a_role_that_may_write_something_*`, `test_a_role_without_grants_fills_*` | The ration binds only a role without grants | **Weaker by design:** a reader writes log without a limit until `TEMPORARY` is revoked. The expected failure was dropped, not fixed: a role without grants is still refused, as the manual says |
| `test_an_update_that_waited_keeps_*`, and the issue of effects in joins | Dropped as [no bugs](bugs/conditions-on-other-rows.md) | Both hold, since PostgreSQL's own answer follows its plan. For 25 of 2,500 joins no plan of its own drew as often, and only its manual excuses those |
| `test_a_timeout_ends_a_cast_to_jsonb` | `LongCallTest.*` count checks in place of time | As strict for the conversion, but with no real session. By hand, a timeout at half of a `jsonb_agg` ended it on time only with the fix |
| `MemoryTest.RefusesEachKindOfLargeStatement` | Its sixty windows differ | As strict. Equal ones are now computed once, so they no longer test the limit |
| The same test | Its sixty calls of `unnest` differ | As strict. Each still gives the same large value. Equal ones now run once, as in PostgreSQL |
| `test_a_damaged_mark_vouches_for_nothing` | Gives the operator's word after removing the mark | Stricter: the node must now ask, and must still have the payment. The operator takes two steps in place of one |
| `test_a_single_node_restarts_though_the_disk_of_its_mark_is_full` | Its second half stops the node cleanly | As strict about the full disk: the first half still crashes, and the second still waits for room. **The product does less:** after a crash without its mark, a node waits [on purpose](bugs/a-missing-mark-passed-for-none.md) |
| `test_damage_before_the_last_flush_is_noticed_after_a_reboot`, `test_a_single_node_notices_damage_to_its_last_flush` | Give the operator's word if asked | As strict: the wait for the marks cannot pass them, only damage can. The first one's failure was reproduced with a pause of 2 or 4 s after the payment. The log then opens whole, the node asks for the word, and only then finds a damaged page. Without a pause it found the damage at once, in 12 of 12 runs |
| `test_the_repository_shows_a_newcomer_*` | Removes the marks | As strict. Otherwise the mark would answer in place of the repository |
| `test_a_forgotten_newcomer_stops_an_election_*` | Removes the marks | The expected failure is narrower. Its old case passes, as `test_so_does_the_primarys_machine_while_the_repository_is_away` |
| `MemoryTest.*` on settings, `TriggerTest.EndlessTriggersMeetALimit` | Sixty distinct settings; `transaction_timeout` in place of `statement_timeout` | As strict. One setting no longer keeps its old values, and PostgreSQL too leaves deferred work untimed |
| `test_large_packets.py`, `Reuse::copy_node` | Share their set-up; copy file by file | As strict |
| `test_the_oldest_release_refuses_a_newer_backup_or_serves_it` | Its backup is of 0.4.0, since one of 0.6.0 no longer shows the bug | The same assertion. No test now has 0.2.1 refuse a backup of 0.6.0 |
| All others | Only add tests or assertions | Stricter |

Repeated on a loaded machine, `test_a_snapshot_passes_over_*` and `test_standbys_learn_from_*` each failed once in twenty runs. The primary had stored one more
record after the snapshot, so the standbys saw for themselves that etcd went back, and rightly refused in other words. `snapshot_etcd` now waits until the record names every member's process.

## Streams, salvage and the past

| Test | Change | Verdict |
|---|---|---|
| `test_a_table_with_only_some_parts_*` | The table has a row of its own | As strict. The old case now heals, and has its own test |
| `test_an_action_of_a_lower_publication_*` | One more Relation message | As strict. PostgreSQL 18 and 0.5.0 both follow such a stream |
| `test_so_does_one_that_loses_*`, `test_a_first_copy_ends_though_*` | One more case | Stricter |
| Former expected failures of copies, partitions' keys, publishers, salvage, clocks and the past | Moved to `tests/cluster` | As strict or stricter |
| `test_an_owner_publishes_several_busy_tables` | New, and expected to fail | Its writers could by chance all be idle. Their transactions now overlap |
| The same test, read again | One thread, whose transactions overlap | As strict, and it cannot pass by chance, since some table always has an open writer. It asks more than before: a fix that made writers queue would hold up that thread too |
| `test_the_work_of_a_sliding_frame_is_linear` | Four times the rows | As strict: the ratio of the sizes and the bound are the same. It took 30 s on a crowded machine |
| `test_under_a_primary_of_the_last_release_a_written_row_is_doubtful` | Expects a doubt, for a position and with `--before-commit` | The same rows are checked. **The product does less:** under 0.5.0 it no longer vouches for its result, since [it could not know](bugs/salvage-missed-a-key-that-came-and-went.md) |
| Expected failures for nested rows, `SET CONSTRAINTS`, a build beside `VACUUM FULL`, a stable function's `pg_class`, and salvage's sequences and keys | Became tests that must pass | As strict. The build now meets `REINDEX` and a change of type at a fixed moment, where it met `VACUUM FULL` by chance. Nested rows of 0.5.0's types stay an expected failure |

## The later fixes to repositories

| Test | Change | Verdict |
|---|---|---|
| `test_an_encrypted_repository_has_no_plain_reports` | A finding must be sealed, where it had to be plain | Stricter. `test_findings_across_releases.py` still requires that the expiry of 0.5.0 spares the sound backup |
| `test_removing_the_second_early_leaves_no_gap` | Became `test_former_second.py`, which expects a wait | As strict about the gap, and it restores rows. The old test also wanted archiving to go on, but the node has no settings with which to read the former second |
| `test_a_backup_by_hand_goes_to_the_second_*` | Allows a wait first | **Weaker about the wait,** which is five minutes by default. Stricter about the result, which must restore and reach the first |
| `test_a_pinned_backup_restores_with_its_pinned_log` | Later log expires, and `status` is checked | Stricter |
| `test_a_restore_with_nothing_but_an_old_copy_*` | Removes the original | As strict, and now true to its name |
| `mirror_test`, `test_the_last_release_heeds_damage_*` | Follow an interface, or share a function | As strict |

The arguments that no reader can tell a lone old copy, a forged plain finding or a release by 0.5.0 from its honest twin hold, by reading.

## The last fixes to members, marks and `recover-etcd`

| Test | Change | Verdict |
|---|---|---|
| `Driver.recover` of the torture run | Each turn waits for one fresh `status` | As strict. It must still be whole, and a write must pass. The last turn can outlast the 120 s by up to two calls of `status`, each of which has its own limit |
| `test_a_single_node_waits_while_it_cannot_keep_its_position` | The mark on disk must stay after a clean stop | As strict. Its removal was [the bug](bugs/a-clean-stop-removed-the-only-witness.md) |
| `test_a_copy_of_the_shard_cannot_take_over_*`, `test_a_copy_of_the_shard_uses_*` | The copy has its own folder of marks | As strict. Beside the original's marks, it now waits as an older folder |
| `test_a_region_that_returns_stands_down_*` | Repeats the command until it gets the expected words | As strict about the outcome, since each try must be refused |
| `test_a_late_removal_loses_no_write_in_the_model` | Became a case of `test_model.py` that must pass | Stricter, since members may now be silent too |
| `rivals.pml` | Removing a silent member while nobody leads uses up the one disk that may be lost | **Slightly narrower:** no other disk is lost or older in such a run. The manual of 0.5.0 already says that such a removal declares a disk lost |
| The former expected failure about large packets | Became a case of `test_a_primary_whose_log_reaches_nobody_gives_way` | Stricter: another node must lead |
| `Rivals.ARemovalExcusesRestartsOnlyIf*` | Lost its round trip through the record's encoding | **Was weaker, and is mended** in `ShardRecord.SurvivesEncoding` |
| Two tests of a pair's survivor | The other node crashes, where it stopped | The same assertions. Both were new |

The two runs that show why [a forgotten change of members](bugs/a-forgotten-change-of-members.md) must cost a wait, a refusal or a write hold, by reading.
So do those of [sound shards that look old](bugs/sound-shards-that-look-old.md).

## The last fixes to storage and repositories

| Test | Change | Verdict |
|---|---|---|
| `Restores::check` of the simulation | A backup that outlives the log is restored to its end mark, and not to the archive's end | The old demand was wrong for a pinned backup. **The new one excused any other too, and is mended.** How far a pinned backup's log reaches is left to `test_a_pinned_backup_restores_with_its_pinned_log` |
| `test_a_returning_node_stays_within_redo_distance` | Was an expected failure | The same assertion |
| `test_so_it_is_behind_an_edit_of_the_last_release` | Was an expected failure, and now demands an error | Stricter |
| `test_a_forced_failover_that_could_not_read_*`, `test_a_forced_failover_of_a_copy_claims_nothing` | Hide all chunks of a payment; wait for a stored count | As strict. Both were new |

The new tests of catching up, stale blocks, forced failovers, missed rollbacks and backups during a restore on demand passed nine runs of nine on a loaded machine.

## The last fixes to sequences, slots and the past

| Test | Change | Verdict |
|---|---|---|
| The expected failures of `log` after a rewrite, an open migration, and a restore's younger slot | Moved to `test_log_of_the_last_release.py` | Stricter: more cases, and exact names |
| `test_the_past_lacks_later_commits_though_*` | The repository is away before the crash | The expected failure is narrower. Its old case passes, as `test_times_that_the_clock_passes_again_after_a_crash_are_refused` |
| `test_a_slot_of_the_last_release_outlasts_the_loss_of_its_log` | New, and expected to fail | An older slot must survive, so only the bug can fail it |
| `test_it_runs_on_without_etcd_and_hears_of_the_election_late` | New, and then allowed a rewind and waited for the hand-over | The same last assertion. A run that needs the rewind would pass without the fix too. It passed 10 of 10 runs on a loaded machine |

The verdicts on the arguments about [sequences](bugs/sequences-repeat-beyond-the-leap.md), [slots](bugs/a-loss-or-a-restore-forgot-younger-slots.md) and [clocks](bugs/the-past-after-a-crash-with-a-clock-behind.md) are in their files. Each holds, for less than its bug.

## The fixes to those fixes

| Test | Change | Verdict |
|---|---|---|
| Two tests in `test_recovery_after_changes_of_members.py` | The nodes archive nothing, where the repository was away for the payment | As strict: the assertions are the same, and the archive can no longer speak before the witness that is tested |
| The two tests of a copy in `test_health.py` and `test_histories.py` | The copy has its own marks | As strict. The other copies of whole shards have standbys, and pass |
| `Restores::check` of the simulation | A backup of the newest timeline may not outlive its log | Stricter |
| `test_salvage_doubts_a_key_that_the_mistake_itself_made` and `test_under_a_primary_of_the_last_release_a_written_row_is_doubtful` | Expect a doubt with `--before-commit`, where they expected exit 0 | Not read by anyone but the author. The first had vouched for [an incomplete result](bugs/salvage-missed-a-key-that-came-and-went.md) |

## Tests that a stall could fail

The races are in [their own entry](bugs/tests-that-a-stall-could-fail.md).

| Test | Change | Verdict |
|---|---|---|
| `LocalShard.up` | Made a shard anew, or switched over, if it had not begun under n1 | **Was weaker, and is put back.** It was a second try, and hid a needless failover at the start from `test_status_has_the_promised_fields` and from fault tests |
| `test_a_forced_failover_does_not_take_a_lost_timeline_*`, `test_the_record_is_rebuilt_*`, `test_a_standby_with_a_full_disk_*` | A failover timeout of 30 s, where it was 1 s | **Changed the timing of fault tests, and is put back** |
| `test_one_old_file_expires_nothing`, `test_the_original_elects_after_a_copy_*` | The same | As strict. Both stop and switch nodes only by command, and neither is about timing. The second still fails for its own bug |
| `await_state` | Also waits until a starting node has opened its log | As strict. The moment that it skips held [a bug](bugs/recovery-counted-an-unopened-log-as-empty.md), which has its own test. It reads `log` only from a node that answers, which always reports it |
| `await_etcd` and its callers | Wait until etcd listens | As strict. The command that follows still gets one try |
| `test_status_and_commits_go_on_while_*`, `test_a_primary_that_is_cut_off_*` | Wait for both synchronous standbys | As strict. The faults and assertions are the same, and always assumed that state |
| `test_the_shard_goes_on_as_a_refused_rollback_advises`, `test_a_forced_failover_of_a_copy_claims_nothing`, `test_it_mends_damage_before_the_old_mark` | Wait until the node answers | As strict. In the last, the wait uses a little of the two seconds for which the resumed resync sleeps |
| `follow_and_pause`, `test_a_sound_publisher_whose_slot_is_behind_*` | Wait until a disabled stream has ended | As strict, and a stream that never ends now fails them |
| The probes of etcd, MinIO, Prometheus and the metrics | Take a cut answer for none | As strict about outcomes. They already took a broken connection so, and their callers handle it |
| The witness's spoiler for "node went back" | Its read is sent after the last real one | As strict. The judge is the same, and must name the same rule |

## The last fixes

| Test | Change | Verdict |
|---|---|---|
| The two `[away]` cases of `test_older_etcd.py` | Pass `--without-repository`, since `recover-etcd` now refuses there | As strict. The flag skips a repository that is away anyway, and the checks of payments are the same |
| The expected failures of `recover-etcd`, of three forms of SQL and of a leak | Gone, with their bugs | Their successors are at least as strict. The leak's tests the function, and no longer `DO` |
