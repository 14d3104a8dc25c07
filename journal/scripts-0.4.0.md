# The outside scripts on 0.4.0

The outside checks of 0.3.0 left a script for each fault. 204 of them ran in their default forms shortly before 0660cae, nine at a time at a
load of over 100, and 192 gave the right outcome. The others:

| Script | Outcome | Why |
|---|---|---|
| `long_calls_never_yield`, `scans_never_yield`, `table_lock_queue_cubic` | Wrong | They time payments, and ask for a quiet machine. One at a time on 45bfcf8, all three were right |
| `slow_standby_bloats_all` | Wrong | A sound standby holds clean-up for up to 10 s of lag, so that [its queries survive](bugs/standby-queries-lost-their-snapshots.md). The pages grew by 183 MiB, where the script allows 128. A known issue |
| `old_release_cannot_run_new_backup` | Wrong | With 0.2.1 as the old release. A known issue; 0.3.0 restores rightly |
| `upgrade_check_locks_out_old_nodes`, `upgrade_gives_two_constraints_one_name` | Set-up failed | They mix 0.2.1 with this version, which refuses it. Carried over, they are right |
| `older_page_with_same_crc32c`, `page_and_note_lost` | Set-up failed | Pages are written later, and notes kept elsewhere. Carried over, they are wrong on 0235989 and right now |
| `full_old_primary_never_rejoins` | Set-up failed | The full primary no longer hangs, and so does not give way. Carried over, it is right |
| `pulses_clog_locked_bucket` | Timed out | It piles a week of pulses into one folder, which the present layout never does. Carried over, it is right |
| `failed_sync_spoils_incremental` | Set-up failed | The block that it aims at was not written. It had been right on ext4 earlier; on XFS it has shown nothing. `test_bad_disks.py` has the fault |

The script for the limit on timelines takes half an hour, and was replaced by a run with padded control files.
