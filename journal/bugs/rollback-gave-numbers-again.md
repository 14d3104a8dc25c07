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
| Log of 0.4.0 | It names no ranges. One range that is logged after the upgrade covers all before it |

**Tests.** `GivenNumbersTest.*`, `test_a_rollback_gives_no_number_again_and_lists_what_it_gave_up`.

**A table swapped for a copy** drew its keys from another sequence, so 4,880 of 5,000 came again. A range now names the column that owns its sequence too.
That still left 977 of 1,000 keys, from a range that was reserved before the swap. So each change of the catalog now ends the ranges, which skips no number.
