# `FOR KEY SHARE` returned a row that its transaction had updated since

**Found by** the second outside check of clients, as a lead. A cursor gave the old version. PostgreSQL, and the other three modes, pass over it.

**Cause.** That lock asked only whether the row's keys had changed.

**Fix.** A row that the transaction holds takes the path of the other modes. After a key's action, the search for another parent takes a new snapshot, lest it pass over one that the action has updated.

**Test.** `tests/differential/cases/changes_under_open_calls.sql`.

**Cost.** None.
