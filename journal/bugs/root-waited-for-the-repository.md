# A node that ran as root did not start while the repository hung

**Found by** the tester of the core. An election that needed it waited for the mount.

**Cause.** It first looked at who owns the repository, with a plain `stat`.

**Fix.** It waits three seconds for that, and lets the look end by itself.

**Test.** `test_a_node_starts_while_a_look_at_the_repository_hangs`. Its fault point is new, so it shows nothing on an older program.

**Cost.** None.
