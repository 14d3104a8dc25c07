# A procedure that had committed got an error that invites a retry

**Found by** reading the manual. One page said that `40001` and its kin mean "rolled back; retry", and another that a `CALL` keeps its commits. Only one called `40003` unknown, and nothing sent it.

**How it showed.** A procedure paid, committed, and then lost a race, timed out, was cancelled or lost its session. Its client got `40001`, `55P03`, `57014` or `57P01`, so a retry paid twice.

**Cause.** The error spoke only of the procedure's last transaction.

**Fix.** Once a statement has committed a write, every error that invites a retry becomes `40003`, or `08007` if it ends the session. The detail has the first code.
[Guarantees](../../docs/guarantees.md#1-a-saved-write-survives) alone says which errors leave a commit in doubt.

Not chosen: changing all errors. A procedure may record an attempt, commit, and then raise its refusal, and its clients read that code as they do on PostgreSQL. The table says so.

**Test.** `PartialCallTest`.

**Cost.** PostgreSQL keeps the first code. A client that repeats such a procedure at `40001` must now do so at `40003`.
