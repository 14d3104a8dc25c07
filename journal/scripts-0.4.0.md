# The outside scripts on 0.4.0

The outside checks of 0.3.0 left a script for each fault. 204 of them ran in their default forms on 1382e1a, ten at a time at a
load of over 100, and 192 gave the right outcome. The others:

| Script | Outcome | Why |
|---|---|---|
| `long_calls_never_yield`, `scans_never_yield`, `drop_many_tables` | Wrong | They time payments, and ask for a quiet machine. One at a time on d3b7cc4, all three were right |
| `table_lock_queue_cubic` | Wrong | It allows the slowest payment 250 ms. On a quiet machine, four runs of d3b7cc4 gave **484**, 11, 163 and 92 ms. The queue emptied in under 2 s each time. The cause was [found later](bugs/lock-queue-woke-all-at-once.md) |
| `grown_shard_still_saves_on_one_disk` | Wrong | Nothing was lost, and both standbys were synchronous. One payment was acknowledged 0.1 s after they froze, over a link that delays answers by 0.135 s |
| `old_release_cannot_run_new_backup` | Wrong | With 0.2.1 as the old release. A known issue; 0.3.0 restores rightly |
| `upgrade_check_locks_out_old_nodes`, `upgrade_gives_two_constraints_one_name` | Set-up failed | They mix 0.2.1 with this version, which refuses it. Carried over, they were right |
| `older_page_with_same_crc32c`, `page_and_note_lost` | Set-up failed | Pages are written later, and notes kept elsewhere. Carried over, they were wrong on 0235989, and right after their fixes |
| `pulses_clog_locked_bucket` | Wrong | It piles a week of pulses into one folder, which the present layout never does. Carried over, it was right |
| `failed_sync_spoils_incremental` | Set-up failed | The block that it aims at was not written. Carried over, it was right; see below. `test_notes_that_only_the_kernels_cache_holds_are_not_taken_for_stored` has the fault |

Those that were carried over ran shortly before 0660cae. The script for the limit on timelines takes half an hour, and was replaced by a run with padded control files.
The `.sql` files ran by hand on cfca4df. Each gave PostgreSQL's answer or `0A000`, except that `crash-pushed-down-condition` gives the right rows where PostgreSQL gives `54001`.

`upgrade_gives_two_constraints_one_name` restarts one node of a 0.2.1 shard with this version. That node refuses the old primary, so the
script's wait for a healthy shard runs out. It was carried over again on 8aadcaf, with its tables and checks unchanged, and one run each:

| From 0.2.1 | Names that a table had twice under 0.3.0 | On 0.4.0 |
|---|--:|---|
| Node by node to 0.3.0, then to 0.4.0 | 2 | Right |
| The same, with both tables altered under 0.3.0, which stores the twins | 2 | Right |
| All nodes stopped, and started with 0.4.0 | | Right |

Right means that no name is there twice, the dump loads, and `DROP CONSTRAINT` frees the column that was given that name.

On 4e35859, as crowded, 193 were right. Of the above, `scans_never_yield`, `drop_many_tables` and `grown_shard_still_saves_on_one_disk` were. Two others were not.
`blocked-payments-are-healthy` failed its set-up, and was right on a quiet machine. `slow_standby_bloats_all` is wrong there too: the pages grow by 143 MiB, where it allows 128. That [is fixed](bugs/starved-standby-grew-all-pages.md).

On `4f91d2c` and on `eaef651`, at a load of up to 280, 192 were right each time. The others were those of the table, except that `grown_shard_still_saves_on_one_disk` was right both times,
and `failed_sync_spoils_incremental` the second time, when `blocked-payments-are-healthy` failed its set-up. `pulses_clog_locked_bucket` ran out of time.
`slow_standby_bloats_all` is close to its limit: the pages grew by 143 MiB in the first run, its load failed to start in the second, and they grew by 107 MiB in three more.

**`failed_sync_spoils_incremental` on ext4.** It fails one write of a block of `positions.1`, and then changes 300 rows. But those changes now stay pending edits, and new notes go to their journal, from which
a pass reaches that block only as a generation fills. So the carried-over script inserts rows until the write has failed. It ran three times for each of `positions.1`, its twin, the seals and the
journal, shortly before 622ec45. In all twelve the incremental backup restored rightly, and `verify` and `compare` passed. In eleven the node ended at the failed sync.
In the other, a block of the seals failed outside any sync, just after the files had grown, and the script killed the node first. Of 16 more runs on the seals, 11 went that way, and each time the node ended at its next sync of that file.

## Two scripts that were carried over to 0.6.0

Each was run on the release that had its bug, to show that it can still fail.

| Script | Fails twice of two on | Passes on |
|---|---|---|
| A catch-up by pages serves half a commit | 0.3.0 | 0.3.0 without the damage, 0.4.0, 0.5.0, 0.6.0 |
| A foreign page spoils the count | 0.4.0 | 0.4.0 without the trigger, 0.5.0, 0.6.0 |
