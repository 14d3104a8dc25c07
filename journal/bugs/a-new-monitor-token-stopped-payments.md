# A new monitor token stopped payments behind HAProxy

**Found by** the outside check of the operator's tools.

**How it showed.** After the manual's step for `monitor_token`, the health checks got 401. HAProxy ended every session, while `status` said healthy.

**Cause.** A node took one token, so no order of the steps avoided a gap.

**Fix.** After a reload, the former token opens the health checks, and nothing else, until the next reload or restart.
A file with two tokens would also work, but the step in the manual of 0.5.0 would then still stop payments. A time limit would only postpone the stop.

**Test.** `test_a_proxy_has_time_to_learn_a_new_monitor_token`.

**Cost.** Revoking a token wholly takes a second reload.
