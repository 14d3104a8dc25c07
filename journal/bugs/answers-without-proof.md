# Answers that left without their proof

Outside checks of d8d19d6 found the first three. Listing every byte that a client can get found the rest.

| What a client got | Why |
|---|---|
| An old balance from a deposed primary, by `SELECT ... FOR UPDATE` or after any write | The gate skipped the confirmation for a transaction that had written |
| `UPDATE 1` and then `ROLLBACK`, for a row whose commit was discarded | The count left early, and a rollback waited for nothing |
| A description or an error for Parse, from an old catalog | Only Execute told the gate that it had read |
| The same staleness in `UPDATE 0`, `RETURNING`, a sequence's value, an error inside a savepoint | As the first |
| A notice or a parameter's new value, beside an early count | The exception was the statement's, not the message's |
| "Password authentication failed" for a new role | A login waited for its catalog to be saved, but asked nobody whether it was current |

## Why the argument missed them

It said: a commit comes later in the log than all that it saw, and a saved commit proves leadership. Both are true, of a transaction
that commits. "Has written" stood in for "will commit". The guarantee spoke of every snapshot, and the gate's comment of transactions that
wrote nothing; nobody laid the two side by side. And the gate was open by default: each kind of request had to remember to close it.

## Why the checks missed them

They had the same picture. Readers never wrote. Writers read under locks, but the checks only asked whether those values were saved,
or looked at transfers that committed, which a deposed primary's never do. The one client that rolled back to learn something asked by
duplicate key, which was held. A unit test even asserted that the count goes early, and then committed.

## The fix

The transaction object, through which all shared state is reached, notes that it has looked. The gate holds everything, and the buffer
of replies knows whether it has more than completions. So a new statement or message is held unless somebody exempts it.

What to exempt was the decision, [since reversed](receipts-left-before-their-proof.md). Payments a second with 16 clients, 10,000 accounts and two standbys on one machine, three runs of 3 s
taken in turn. The machine had a load of about 100 on 32 cores, so only large differences count.

| | Step by step | Pipelined |
|---|---|---|
| d8d19d6 | 1,699; 1,394; 1,842 | 3,248; 4,266; 3,676 |
| Hold everything (d0256de) | 1,044; 1,238; 1,142 | 3,622; 3,965; 3,720 |
| Receipts go ahead, and stay owed (chosen) | 2,194; 2,085; 2,156 | 3,010; 3,805; 3,669 |

Holding everything needs no footnote in the guarantee. But each step then takes a round trip to a standby under its row locks, and
a busy row waits for the last holder's commit to be saved. The chosen row is above the first because `INSERT ... SELECT` of one row by key is now a receipt too;
before, it waited for that commit. That part was not timed by itself.

- *Putting off rows until the transaction ends* would spare `SELECT ... FOR UPDATE` its round trip. But a client declines a payment on
  the balance that it saw, and ignores what its rollback says. The question is put before the statement runs, so a wait for the lock hides it.
- *Confirming each login* would keep an operator out of a primary that has no standby. One that succeeds gives nothing but the right to ask.

## The checks now

The simulation's enquirers and the torture run's clients read after a write, and count by `UPDATE`, and roll back. With a defence taken out:

| Taken out | Unit tests | Simulation |
|---|---|---|
| Confirming for a transaction that has written | `Leadership.IsConfirmedForATransactionThatHasWritten` | `stale read` in 8 of 340 seeds |
| Holding `ROLLBACK` | That, and `SessionTest.HoldsWhateverFollowsAReceiptThatRestsOnAnUnsavedCommit` | `stale read` in 2 of 389 |

Finding the first took four tries. A deposed primary believes for about two seconds more, and the question must fall into them:

| The enquirer | Seeds that found it |
|---|--:|
| Paused up to 300 ms between its write and its read | 0 of 710 |
| Waited for somebody's next commits | 1 of 387 |
| With a predicament that cuts the primary off, and pays at its successor, since the writers hang on the old one | 1 of 400 |
| Asked for one transfer first: the whole books held a doomed commit, so that answer was held for another reason | 8 of 340 |
