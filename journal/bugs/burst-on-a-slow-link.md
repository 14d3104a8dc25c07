# A slow link carried the same log again and again

**Found by** the recorded check of 0.4.0, before its release.

**It showed** with five nodes, TLS and 100 Mbit/s a node. One INSERT of 63 MB of log took 39 to 54 s, and held every other commit up as
long. The primary sent 8 to 11 copies.

**Cause.** A standby gives up a connection that is silent for half a second, and only a whole piece of 256 KiB ended a silence. With
sixteen connections on that link a piece takes longer, so each was closed with its piece half read, and the next asked for the same bytes.

**Fix.** Any bytes that arrive end a silence. The same run took 21 s and four copies, one for each standby: relays whose own share
comes slowly are still passed over.

**Test.** `tests/cluster/test_slow_link.py`: two standbys behind 600 kB/s draw 2.8 copies, and drew 4.3 before.

**Failed attempts.** Doubling the patience after each such closing gave 3.2 copies, and would have slowed the noticing of a hung feeder.
Three tests on the replication fixture passed without the fix: with one standby, the connections that fetch finish the job.

**Cost.** None.
