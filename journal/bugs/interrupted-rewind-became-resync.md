# An interrupted rewind became a resync

**Found by** the outside check of members.

**How it showed.** A node that crashed while it rewound for a starved primary read every page afterwards.

**Cause.** That rewind cuts its log first, and kept its list of pages only in memory.

**Fix.** It stores the list, and the control file says that it holds. A rollback or an accepted loss since then still means a resync, and so does a
crash between the cut and that note, or a disk too full for the list.

**Test.** `InterruptedAfterItsCut.*`.

**Cost.** One small file and one more update of the control file.
