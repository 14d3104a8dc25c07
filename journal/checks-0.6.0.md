# Checks of 0.6.0

All ran on one crowded machine of 32 cores.

## The scripts of the known bugs

149 outside scripts for the bugs of 0.5.0 ran once on `ca513999`, and 139 gave the right outcome. Those of stops and false errors that have no whole fix yet were left out.

| Not right | Why |
|---|---|
| `damaged_last_flush_vanishes`, `failover_without_misses_damaged_tail`, `accepted_loss_repeats_numbers`, `older_folder_of_single_node_leads`, `copy_of_whole_disk_expires_originals_backups` | Open losses. No fix has been tried yet |
| `small_differences`, of functions and triggers | One case is open |
| `expiry_beside_first_slot_takes_its_log`, `old_command_expires_kept_backup` | Their checks no longer apply. Copies that were carried over fail on 0.5.0, and pass |
| `slot_without_its_log_passes_for_sound`, `added_node_leads_without_second_repository` | A new refusal stops their set-up |

## Tests that failed on the way

| Test | Cause |
|---|---|
| `MemoryTest.RefusesEachKindOfLargeStatement` | Sixty equal windows are now computed once, and fit. The test makes them differ |
| `InterruptedAfterItsCut.*`, now and then | Its fault also hit the primary's writer, which ends the process at that kind of error. It now injects a full disk |
| Seven tests of the repository, now and then | [A finished call counted as abandoned](bugs/a-finished-call-counted-as-abandoned.md) |
| `TwoRepositories.AKeptBackupOfAnAbandonedHistoryIsCopied` | [A fix that was not whole](bugs/a-kept-backup-still-failed-verification.md) |
| `test_a_log_on_its_own_disk_has_a_reserve` | [A refusal that was too wide](bugs/cluster-up-refused-a-prepared-folder.md) |
| Three fault runs, all on one worker of pytest | It ran off its main thread, and so could not set a signal's handler. By reading, that needs `-v`, which makes pytest-xdist run something else there first |
