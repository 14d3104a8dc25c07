# After a rollback, sequences gave acknowledged numbers again

**How it showed.** 4,880 of 5,000 transfer numbers were given twice, and `discarded` said that nothing had been discarded.

**Cause.** A sequence is a page, and a rollback takes all pages back.

| Option | Result, by reasoning; only the last was built |
|---|---|
| Read the sequences at the end of the abandoned history | It needs that history's pages. And it misses the usual mistakes: `DROP TABLE`, `TRUNCATE RESTART IDENTITY` |
| Replay the abandoned log onto each sequence's page | It works on the log of 0.4.0. But `ALTER SEQUENCE` gives a sequence a new tree, which only the abandoned catalog names |
| Skip a fixed amount | A guess, and it exhausts an `integer` |
| **Name the sequence and its range in the log record** | Needs no page. About 50 bytes for 1,024 numbers, in a field that 0.4.0 ignores |

**Fix.** `rollback` reads the archive past the target, and leaves the lowest, highest and latest number of each sequence in the file `given-numbers`. The node moves its sequences past them at its promotion,
by id and by name, in their own steps. That is logged in the same way, so a second rollback sees it. If the first one's node never led, the second reads the first abandoned history too.
The same pass lists the commits for `discarded`. None of this knows how the pages were taken back.

**The first fix trusted the restored rules.** It stopped at the old `MAXVALUE`, and at the last old step. But a rollback is often followed by the same migration, done right, and 3,000 of 3,000 numbers came again.
So a sequence now goes to its next step, or past its bounds. There it gives nothing, and its dump does not load, until it is widened again. A renamed sequence that cycles went on from the latest number under its old name.

**Cost.** One read of the abandoned log while the shard is down. A `setval` to a huge value that is rolled back stays; the command prints it.

| Sibling | State |
|---|---|
| A sequence made past the target | It does not exist any more. `CREATE SEQUENCE` must begin at its `START`, so the command prints how far it came |
| `failover --accept-data-loss`, or a rollback over lost log | No fix without putting etcd or the repository on the path of `nextval`. A shard that drew no number in the lost log and one that drew a million leave the same bytes on every surviving disk. Both commands say so |
| A restore into a new shard | Not carried: it is mostly a copy to read, beside a shard that goes on drawing |
| Log of 0.4.0 | It names no ranges; see below |

**Tests.** `GivenNumbersTest.*`, `test_a_rollback_gives_no_number_again_and_lists_what_it_gave_up`.

**A table swapped for a copy** drew its keys from another sequence, so 4,880 of 5,000 came again. A range now names the column that owns its sequence too.
That still left 977 of 1,000 keys, from a range that was reserved before the swap. So each change of the catalog now ends the ranges, which skips no number.

**A copy that drew only before its swap** still gave 1,000 keys from a range that no record named by the new name. Now each statement that gives a sequence another name or column logs a record with no edits,
which has the new names and the end of the present range. The reader gives a new name all that the id has given in that history.
Ending the range at the commit would not do: it misses a copy that never draws again. Nor would the sequence's state alone, which `setval` may have put back.
The record is written even if the transaction then fails, which only skips numbers.

## Log of 0.4.0

| Option | Result |
|---|---|
| Read the sequences from the shard before it goes back | Not built. Its pages may be gone, and a dropped table has none |
| Take the number from the edit | A wrong guess: an edit has only the bytes that changed |
| **Lay those bytes over the restored page, and check the edit's checksum** | 0 of 5,000 came again. The checksum covers the tree's serial number, so a reused page does not pass |

Only the lowest, highest and latest version are kept for each page and set of written bytes, so the file does not grow with the numbers.
A sequence that was created, altered or restarted in that log has a new page. Only a row of the abandoned catalog names it, and that is logged as changed bytes too, so it would take a restore of the abandoned history. That is not built.
The reader does see that such a page gave numbers, and `rollback` says so. `test_a_rollback_passes_the_numbers_of_a_sequence_that_0_4_0_altered` is expected to fail.

## Where the log is gone

0.6.0 has since built [both the leap and the move at a rewind](accepted-loss-repeated-numbers.md) that this section rejects.

An accepted loss first fetches the best log within reach and all of the archive, so those numbers are simply kept (`test_an_accepted_loss_gives_no_archived_number_again`).

For the rest no fix exists. Take two runs that are alike up to the end of the surviving log. In one, nothing follows. In the other, a client calls `setval` with any number, draws the next, and gets it once two disks have it.
Then both disks are lost. Every surviving byte is the same in both runs, so the shard gives the same next number in both, and the second run can have given just that one.
So skipping a fixed amount is a guess. The only way out is a third copy before the answer, in etcd or the repository. Then payments would stop when that is away, and it can be lost too.

Some given-up log is not gone, but is not read either:

- A lost node returns later. The same proof holds: until it returns, a disk that is away and one that is lost look alike, and the very first draw can repeat a number.
  Only refusing `nextval` until then would prevent that, and that is the wait that the operator has ended. `discarded` lists its commits.
  Moving sequences on at its rewind was weighed, and not built. It would help only those that have not yet passed the lost range. A rollback moves them before any client is in;
  here a new request would move them under running payments, at a moment that nobody chose, over the operator's own `setval`. A lost `setval` to the `MAXVALUE` would then stop payments days later.
- `rollback --accept-data-loss` leaves out what stopped nodes have not archived. Starting them first archives it, as the refusal says.
- An election goes on without a log that is damaged, and does not look past the damage.

A restore as a new shard keeps the target's values on purpose, as PostgreSQL does. The original may go on drawing, so no step ahead would keep the two apart, and one target would restore differently from day to day.
