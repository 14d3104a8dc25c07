# The scripts for moving in ended early, and exited with 0

- **Found by** the outside check of streams.
- **How it showed.** Beside another session's temporary table, sequences were left out, and two cut fingerprints were equal.
- **Cause.** `pg_sequences` and `fingerprint.sql` listed other sessions' temporary objects. The manual's pipes, loops and background jobs dropped exit codes.
- **Fix.** Both leave those out. Each block of the manual stops at its first failure, and the test runs the blocks as printed.
- **Test.** `tests/cluster/test_moving_in.py`.
- **Cost.** None.
