# A lost file of large values went unnoticed, and its resync filled the disk

**Found by** reading, during the fixes of large values.

**How it showed.** With `log/*.kept` deleted or cut short, `status` was content until a value was read. The resync then gave each value of 3 KiB a page of 8 KiB, which did not fit the same disk.

**Cause.** The census passed over needed records that no file covers, and nothing looked at the files' sizes. A resync fetched records only past the last kept file, and only for a node that was not sound.

**Fix.** The census counts those records, the collector examines its files every ten seconds, and `status` names the loss. A resync that is short of room fills every gap between kept files, also on a sound node.

**Tests.** `test_status_shows_lost_files_before_a_value_is_read`, `test_lost_files_are_resynced_onto_the_same_disk`.

**Cost.** One `stat` for each kept file every ten seconds, and a census at each start even without such files.

**Still open, and not tried.** A restore has pages and no records, so it would have to make up records at the right positions.
Undoing a value in a rollback takes a page as well. `tests/known_issues/test_open_room.py` shows the last two.
