# Ctrl-C did not stop a rollback

**Found by** the outside check of recovery.

**How it showed.** The command exited 0, and gave up payments that were made after the signal. Of two rollbacks at once, the loser also said that its
own was recorded.

**Cause.** The command installed its signal handlers just before the request, and never looked at their token.

**Fix.** A signal hangs up, which stops the leader within half a second ([now at once](rollback-outran-its-signal.md)). The command then waits for the leader, and says what the record shows. It
calls a recorded rollback its own only if its leader made it.

**Test.** `test_a_signal_leaves_the_shard_as_it_was`.

**Cost.** None.
