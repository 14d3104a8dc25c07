# A full btrfs disk ended the node as it stored notes of pages

**Found by** running the outside check of disks again. It ended the node in three runs of five, and had passed before by chance.

**Cause.** btrfs can refuse a write through the kernel's cache even where it overwrites in place. A checkpoint took any failure to store the notes for a failed sync, and ended the process.

**Fix.** A full disk fails that checkpoint, and the next stores all notes that are owed. Opening stores none unless it cuts some.

**Test.** `NotesWithoutRoom.FailACheckpointAndAreStoredByTheNext`.

**Cost.** None.
