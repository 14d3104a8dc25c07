# A statement that had long ended timed out at Sync

**Found by** the outside check of SQL, on 0.4.0 before its release.

**How it showed.** A client read its result, paused for longer than `statement_timeout`, and sent Sync. A deferred key then gave `57014`, or a commit of 200 ms `08007`.

**Cause.** Only the start of a statement set the deadline.

**Fix.** It starts anew at Sync, and whenever the session has waited for its client.

**Test.** `SessionLife.AStatementThatHasEndedDoesNotTimeOutAtSync`.

**Cost.** None.
