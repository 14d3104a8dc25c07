# A helper of a backup sometimes got no share

**Found by** repeated runs of `test_standbys_share_a_backup_and_one_of_them_may_be_lost` on a busy machine.

**How it showed.** The helper read 0 bytes, and so never met its fault point.

**Cause.** The runner's up to 16 threads each take a slice before they wait for the rate limit. A small backup has no more slices than that, so all were gone if the helper's task began a moment late. Its restart had nothing to do with it.

**Fix.** Each helper's first share that holds pages is set aside before the runner's threads begin.

**Test.** `Backup.AHelperWhoseTaskStartsLateStillGetsAShare`.

**Cost.** None.
