# A switchover kept waiting for a silent successor

**Found by** the simulation, and repeated with processes. The successor claimed its timeline and fell silent. The old primary was elected again, and then refused
every switchover as already under way, for up to 34 s.

**Cause.** Once the successor had claimed, only its answer or a long timeout ended the request, which holds the lock of switchovers.

**Fix.** The request also ends when its node has followed another and leads again.

**Test.** `test_a_successor_that_falls_silent_after_its_claim_holds_up_no_later_switchover`.
