# One mistyped size kept every node from starting

**Found by** a tester, as a lead. No release has it.

**How it showed.** `settings set log_buffer=100TiB` was accepted. At its next start every node ended with "cannot map", and `settings reset` needs a primary. So did `cache_size`, under `ulimit -v`.
A size that can be mapped but not filled would have ended the nodes later, one after another.

**Cause.** Sizes had only a lower bound, and each node takes them from its own copy before it talks to anybody.

**Fix.** The primary refuses sizes that its memory cannot hold, unless its file already asks for as much. Another node may be smaller, absent or added later, so each checks again as it starts, and
keeps its file's sizes if the shard's do not fit. Each node now tells what it would take at its next start. `settings show` had worked that out by itself, and so had listed a node whose file was
edited later as waiting for a restart for ever.

**Other settings.** Fourteen more were set to an extreme, in 17 runs, each followed by a restart of all nodes, writes, a switchover, a backup and a reset. None kept a node from starting.
With `failover_timeout=50ms` the writes and the switchover failed on a crowded machine, but the reset worked. With a very long `archive_interval`, the reset just after the switchover had not ended
in 40 s; by reading, it watches the old primary's pulse, which then comes once a minute.

**Test.** `tests/cluster/test_settings.py`.

**Cost.** Swap does not count as memory. Neither does a limit of version 1 of control groups, nor what other programs take.
