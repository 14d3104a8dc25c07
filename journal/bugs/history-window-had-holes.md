# The history window had holes under heavy writes

**Found by** the outside check of the history window.

**How it showed.** With a short `redo_distance`, up to 29% of the moments were refused for good.

**Cause.** The window read the log behind the writers, but did not hold it.

**Fix.** It holds the log from its open stretch on. It lets go when a round fails, as that may be for want of room.

**Test.** `PastTest.LogIsKeptUntilItsCommitsAreListed`.

**Cost.** About half a second more of log on the primary.
