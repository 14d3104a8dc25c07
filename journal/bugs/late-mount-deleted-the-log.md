# A late mount, or a failed `stat`, deleted the log

Found by the outside check of short answers. Nodes that started on bare mount points made new control files there. Once the volumes were
mounted, they opened the log by name, took every segment for a leftover, and deleted it. Three failed `stat` calls did the same to one node.

**Cause.** Nothing tied a name to the folder that was locked, or a segment to a control file, and `path_exists` said "no" for any error.
`intact`, before a resync, likewise took any failed read for damage and dropped a sound log.

**Fix.** `Control` holds its folder: each call by name first checks that the name still leads there, and the node ends when it does not.
`Log::open` refuses files that lie past a start which no chain holds. `path_exists` is false only for ENOENT and ENOTDIR, so callers meet
the error at their next step. `intact` passes errors up.

**Rejected.** Calls relative to an open folder would close the last microseconds between check and call, but the node would then work on in
the hidden mount point, and the torture run's disk follows names. A `Result<bool>` from `path_exists` still compiles in every `if`.

**Cost.** One or two `stat` calls for each call by name. A node whose folder is moved while it runs ends.

**Tests.** `Ownership.*`, `Rewind.ResyncDropsNoLogThatItMerelyFailedToRead`, `test_a_node_whose_folder_is_replaced_ends_and_leaves_the_other_alone`.

**A gap.** The outside check of this fix mounted only `log/` or `pages/` late. Each node stored that it was `unusable`, and so the shard was lost with
all its files whole. A folder with none of its files now makes the node wait, and stores nothing: `test_a_node_waits_for_a_volume_that_is_not_mounted_yet`.
