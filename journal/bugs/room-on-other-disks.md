# Room that was not measured, or not kept

Found by the outside checks of space and of disks.

| What showed | Cause | Fix |
|---|---|---|
| With `log/` on its own disk, commits hung at 0 B | Only `data_dir` was measured | The disk of `data_dir`, `log` or `pages` that is closest to its reserve counts |
| Open cursors stopped commits on a small disk | Temporary files left a twentieth of it, and the reserve is an eighth | They leave one and a half reserves |
| On a full btrfs disk the node aborted, and did not start again | Overwriting the control file takes space there | The folder is marked so that new files are overwritten in place. An update that still finds no room waits |

**Cost.** On btrfs new files lose its checksums and compression; Tideline has its own checksums. Files from before keep copying on write,
so such a node waits on a full disk, and does not start on one.

**Tests.** `test_small_disks.py`, which needs the right to mount.
