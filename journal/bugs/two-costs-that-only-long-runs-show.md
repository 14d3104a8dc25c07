# Two costs that only long runs show

Both are open, and neither has a test.

| Cost | Found by | Cause | Why no test can show it |
|---|---|---|---|
| A late peak of memory is a quarter higher than earlier ones | [The soak](../soak.md#what-rises) | By likeness to a sampled run, a backup's buffers met others | It takes a long run, and depends on which buffers happen to meet |
| A node with one disk took 87 s to rejoin | [The rig](../rigs-0.6.0.md) | It had to catch up while the shard ran flat out. It was not profiled | It showed once, at a load that takes a whole machine. It is a time, and no test waits for one |
