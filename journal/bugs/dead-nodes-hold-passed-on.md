# A dead node's hold on the log passed to another

**Found by** the outside checks of roles and elections, on 0.3.0: writes stayed refused after the dead node was replaced, or removed after a failover.

**Cause.** Every member that had not streamed from this primary needed the oldest log that any did.

**Fix.** A member that is added needs only what is not archived. Standbys learn each member's need from the primary's report, twice a second.

**Test.** `test_a_dead_nodes_hold_on_the_log_passes_to_nobody`.

**Cost.** Those probes. A node that leads straight after a restart, or after a primary of 0.3.0, still knows only the oldest need.
