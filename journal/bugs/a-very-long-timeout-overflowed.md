# A very long timeout overflowed

**Found by** the outside check of the operator's tools, as a lead. A test then showed it.

**How it showed.** With `failover_timeout=26000d`, a shard never served.

**Cause.** A duration had room for one addition, but waits are up to 3,840 timeouts long.

**Fix.** Settings cap each duration as they read it: the timeout at a week, and all others but `log_keep` at ten years. A refusal would stop nodes of 0.5.0 whose files say `365d`.

**Test.** `test_a_shard_serves_with_a_failover_timeout_that_means_never`.

**Cost.** `settings` shows the capped value.
