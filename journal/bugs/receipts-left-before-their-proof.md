# Inside BEGIN, a row count left before its proof

**Found by** the outside check of promises, on 0.3.0. [The first fix](answers-without-proof.md) kept an exception for speed, and wrote it into the guarantees as *receipts*.

**How it showed.** `UPDATE ... WHERE id = 1 AND balance >= 5` gave `UPDATE 1` from a deposed primary, or on a balance that was then discarded.

**Cause.** The tag of a write by key, and the completion of Parse and Bind, were sent at once, with their proof put off to the next other answer.

**Fix.** The exception is gone, with all that told one kind of output from another. Each step asks for its confirmation as it starts, so that this travels while the step runs.

**Test.** `test_a_row_count_inside_a_transaction_waits_for_its_proof`, `SessionTest.HoldsOutputThatDependsOnAnUnsavedCommit`, `Leadership.IsConfirmedForEachWriteOfAPaymentThatGoesStepByStep`.
The simulation now holds a count to account as it arrives. Four tests had asserted that a receipt goes early, and now assert that it waits.

**Cost.** Each awaited step takes a round trip to a standby under its row locks, and a busy row waits for its last holder's commit to be saved. A payment that comes with its commit pays nothing.
Payments a second with 16 clients, 10,000 accounts and two standbys on one machine, three runs of 3 s taken in turn. Other work kept a load of 140 on its 32 cores, so only large differences count.

| | Step by step | Pipelined |
|---|---|---|
| With receipts | 1,206; 1,338; 1,452 | 2,373; 2,422; 3,115 |
| Without | 989; 786; 1,354 | 1,765; 2,940; 2,723 |
