# A demoted superuser's waiting statement still ran

**Found by** the outside checks of clients and of limits, on 0.3.0. Two superusers demoted each other, and none remained.

**Cause.** Each statement tested its role's rights before it waited for its lock.

**Fix.** `SchemaChange::run`, which runs all DDL, compares the role's rights after the last wait with those at the start. If one is lost, it undoes the statement and runs it again under those that remain.
Two superusers could also take `LOGIN` from each other, which loses no right of an open session, so a change of roles must now leave a superuser that can log in. `REFERENCES` is tested again after the wait for the parent.

**Test.** `WaitingDdlTest.ASuperuserThatIsDemotedMeanwhileChangesNothing` and `OneSuperuserThatCanLogInRemains`.

**Cost.** None.
