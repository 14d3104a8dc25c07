# After an accepted loss, sequences gave numbers again

**Found by** the check of suspected losses, on 0.5.0.

**How it showed.** After `failover --accept-data-loss`, 1,981 payment numbers were given twice, although both nodes with the lost log had returned first.

**Cause.** The new primary went on from the last range that it had, and a returning node cut its log unread. [We had argued](rollback-gave-numbers-again.md#where-the-log-is-gone) that no fix is complete, and so built none.

**Fix.** There are two parts, since payments mostly resume before any lost node returns.

- The first primary after the loss moves each sequence on by ten million steps, or a hundredth of what it has left if that is less. Ten million is four minutes at peak. A well-known sequence notes the loss, so that neither a crash nor a
  failover skips the leap, and later starts do not repeat it. Ids of objects leap too, since the lost log names sequences by them.
- A returning node reads the ranges from its lost log, and keeps them in `lost-numbers` before it cuts that. It serves only once the primary has moved its sequences past them, and saved that.

**A trap.** A rollback reads a sequence and then sets it. Under running sessions that could set it back, so both now happen under the sequence's mutex.

**Not chosen.** Refusing `nextval` until an operator's `setval`: it stops payments, and the operator can only guess as well. A larger leap: a `bigint` sequence often feeds an `integer` column.

**Tests.** `tests/cluster/test_lost_numbers.py`.

**Cost.** A gap in every sequence at each accepted loss, also one that lost nothing. Numbers that must fit six digits need a `setval` back. A lost `setval` takes effect when its log returns. A sequence that cycles is not moved.

**What no leap mends.** In run A nothing follows the surviving log. In run B a client calls `setval` to just before the number that A gives next, draws it, and both disks are lost. Every surviving byte is equal, so B gives that number again.
More than ten million draws do the same. That holds only while a sequence may move any distance on two disks. If it had to tell etcd or the archive before it went further than a leap, the runs would differ.
Payments would then stop during a long outage of that witness, and it was not tried.

**A rollback leaps too.** At first `rollback --accept-data-loss` only said that numbers may repeat. Now `given-numbers` says how many leaps are due, if the archive ends early or part of it cannot be read.
They follow the move past the numbers that were read: a leap from the target's value could end below those. The test is `test_sequences_leap_once_past_log_that_a_rollback_cannot_read`.
