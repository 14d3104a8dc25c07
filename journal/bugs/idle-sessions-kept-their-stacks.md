# Idle sessions kept their stacks

**Found by** reading, while the manual's bound for a node's memory was added up.

**How it showed.** A hundred sessions each called a function that recursed 450 levels deep. Idle afterwards, they held 300 MiB, with `query_memory` at 64 MiB. The default 2,000 connections could hold 10 GiB.

**Cause.** A page of a session's stack stayed in memory once it had been touched.

**Fix.** Before a session waits for its client, it looks at 1 KiB of its stack, about 256 KiB down. If that is not zero, it gives back everything below.
So it covers every kind of recursion, and other sessions make no system call. A stack that is in use is still outside `query_memory`.

**Test.** `test_idle_sessions_keep_no_stack_of_a_deep_call`.

**Cost.** That look for each round trip, and page faults for each deep statement. Neither was timed.
