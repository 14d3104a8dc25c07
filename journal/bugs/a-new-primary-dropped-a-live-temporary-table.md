# A new primary dropped a live session's temporary table

**Found by** the outside check of drivers. A session on a standby retried `CREATE TEMP TABLE accounts` until its node was promoted. The table then vanished, and the session's next `DELETE` emptied the permanent table of that name.

**Cause.** Sessions could write as soon as the database could. The promotion still had work to do, which assumed that none had written: it took every temporary schema for the old primary's.
By reading, a session could also draw a sequence's number before a rollback's numbers were carried forward.

**Fix.** Sessions stay a standby's until `Instance::let_sessions_write`, which the promotion calls after all its own work. The node says that it is the primary only then.
Their answers do wait for the promotion's own commits to be saved.

**Rejected.** Making writes wait in `admit_write`: a waiting session may hold a lock that the promotion needs.

**Test.** `test_a_new_primary_keeps_the_table_of_a_session_that_stayed`.

**Cost.** A session that stayed connected gets `25006` for a few milliseconds more.
