# A new role could see and stop the sessions of a dropped namesake

**Found by** reading the code, in the outside check of clients and guards.

**Cause.** A session was known by its role's name.

**Fix.** It is known by the role's oid.

**Test.** `test_a_role_that_is_made_again_does_not_reach_the_sessions_of_the_dropped_one`.

**Cost.** None.
