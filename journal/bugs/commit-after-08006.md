# A payment committed after its client was told that nothing was in doubt

**Found by** the outside check of histories, on 0.3.0.

**How it showed.** A read and a payment came together while the standbys stalled. The payment waited for a lock. Meanwhile the read's answer timed out with `08006`, and then the payment committed.

**Cause.** Overdue answers are sent from inside a running statement, and a failure there ended only the conversation.

**Fix.** A release that fails ends the session itself, and each commit of a write looks for that as its last step (`TransactionBlock::commit`).

**Test.** `SessionTest.CommitsNothingOnceItsClientWasToldThatNothingIsInDoubt`.

**Cost.** None.
