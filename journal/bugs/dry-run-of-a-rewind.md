# A rewind's dry run passed where the rewind failed

**Found by** the outside check of operations, on 0.3.0.

**It showed** with a read-only page file: `rewind --dry-run` printed its plan and exited with 0, and the rewind then failed.

**Cause.** The plan is made from the log alone. Only the real run opened the page files.

**Fix.** Both open them as a node does, before the dry run ends. So a file that is missing, short or not writable is named by either.

**Test.** `tests/cluster/test_roles.py` puts a folder in the page file's place, since a missing permission does not stop root.

**Cost.** None.
