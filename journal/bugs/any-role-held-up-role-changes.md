# Any role could hold up every change of roles

**Found by** the outside check of space and history, on 0.3.0: a role changed its own password and left the transaction open.

**Cause.** All changes of roles took one lock.

**Fix.** Each role has its own. Only what a superuser does to the set of roles or to their attributes takes the common one, and lets go of it while it waits for a role.

**Test.** `WaitingDdlTest.ARoleThatChangesItselfHoldsUpNoOtherRolesChange`.

**Cost.** None. A change of that same role still waits, as in PostgreSQL; a superuser can end its session.
