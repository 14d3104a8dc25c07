# A quick rollback outran its signal

**Found by** the outside check of the storage fixes.

**How it showed.** On a small shard, a rollback gave up over twenty payments that began after its command got SIGTERM.

**Cause.** The node noticed a hang-up only when a line of progress could not be written. That is the second line after it, up to 400 ms later, and the rollback took less.

**Fix.** During any long operation the node reads from its caller, and so sees the hang-up when it arrives. A signal can still come too late, and the command then says so.

**Test.** `AdminServer.AHangUpIsNoticedWithoutAnotherWrite`.

**Cost.** A long operation answers some milliseconds later. A caller that closes only its sending side counts as gone.
