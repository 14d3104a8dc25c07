# A standby that was cut off outlived a rollback

**Found by** the outside check of the core.

**How it showed.** A standby reached neither the other nodes nor etcd, but answered the operator. `rollback` succeeded without a word, and that standby went on showing the undone payment. The same happened if it fell silent while the command asked its question.

**Cause.** Only the command checked that every member answers, once, and over the admin port.

**Fix.** The command names the members that it saw serve. The standby that prepares must hear each of them: for the plan, and again after it has staged its pages.

**Wrong guess.** At first it took a refused connection for a stopped node. A firewall or a tunnel that is down refuses too.

Asking only those that served then missed one that started during the command, as the check of this fix showed. So the others must answer too, or refuse the connection.

**Sibling.** A standby whose own connections were cut still answered, and took the rollback's fence for an election's. That fence is now a request of its own, on which a standby closes its database.

**Tests.** `test_a_rollback_refuses_while_a_standby_is_cut_off`, and `test_a_standby_that_can_call_nobody_stops_serving`.

**Cost.** Three more rounds of questions. A member that freezes or stops during the preparation now fails the rollback, which changes nothing.

**What stayed in 0.6.0.** A standby could be cut off just after that last look. Or it started during the command, and a firewall then refused its connections.
[0.7.0 closes every standby before the decision](../rollback-fence.md), which also replaces the sibling's fence.
