# A node that was down during a rollback filled its disk as it rewound

**Found by** the outside check of the fix for rollbacks without room.

**How it showed.** It retried for ever.

**Cause.** Nobody could ask it for room, and it kept the abandoned values until the pages were in place.

**Fix.** It counts the room first. If that is short, it cuts its log before it copies, which frees those values. If the pages alone do not fit, it
still cannot rejoin, [unless they are blank](blank-pages-filled-a-rewinding-disk.md).

**Test.** `test_a_node_that_missed_a_rollback_frees_room_for_it`.

**Cost.** None.
