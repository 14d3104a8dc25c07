# Leaps that suffice

**The problem.** After an accepted loss, a sequence leapt by ten million, which is four minutes at peak. [The proof that no fix exists](bugs/sequences-repeat-beyond-the-leap.md) assumed that a draw never waits for a witness.

**The rule.** A primary gives no number beyond the leap from where the archive has the sequence. A forced failover keeps all that is archived, so the leap then passes every number that was given.
A sequence that only feeds `bigint` columns leaps by 2^40, which is ten months at 40,000 a second, so the usual one never waits.

| Option | Outcome |
|---|---|
| Only the longer leap | `setval`, `serial` and short sequences would still repeat |
| 2^40 for every `bigint` sequence | Every insert would fail after the leap if the number goes into an `integer`, a checked column or a range of partitions. A sequence that is no column's default shows nothing of its use, so it keeps the short leap |
| etcd as the witness | It needs an entry for each sequence, which rollbacks and restores would have to carry |
| All members' flush as a second witness | It would spare the wait in an outage of the repository, but not cover the loss of every node |
| Waiting for each range whose end is beyond the leap | A sequence of five digits would wait at once, and not after 1,000 numbers |

**After a failover** the new primary does not know what the archive has of a sequence, and waiting for it would stop payments whenever the repository is away.

| Option | Outcome |
|---|---|
| Each tenure may go one leap from where it found the sequence, and a loss leaps once for each lost timeline | Built first. A range is logged before its numbers wait, so such records needed a mark. Failed elections use up timelines too, so the count was capped at nine, and the tenth lost primary could repeat numbers. A change after which nothing was drawn left no mark |
| The same without the cap | A loop of crashes would cost a short sequence a hundredth for each turn |
| The tenth primary waits for the archive | It would stop even a `bigserial` in an outage |
| **Each record carries its primary's limits, and the next primary keeps to them** | Chosen. All tenures share one leap, so the count of timelines and the mark are gone |

We had ruled the last out, because the reader of 0.4.0's log depends on the page's layout. That was a wrong guess: a second entry leaves the first in its place, and 0.6.0 passes over it.
The limits name the archived number and not the leap's end, which would take a look at every table for each range.
A leap moves that number along, so a loss must repeat the leaps of each earlier loss that it may give up. Any other move, such as past a rollback's numbers, counts as a `setval`.
We first counted one leap for each entry of [the list of breaks](list-of-breaks.md). That was wrong, since a loss may itself leap several times: the third of three losses then gave the second's numbers again.
Recording each count would need a new field in the shard's record. So where the log lacks any loss, each timeline that it lacks counts for three leaps, which no loss exceeds.

**A record of 0.6.0** has no limits. We first took its number for archived, which gave the next primary a whole leap on top of what 0.6.0 had drawn. Now the leap counts from the sequence's first value until that record is archived.

**Under load** the archive never has the newest range. So a sequence also remembers one earlier record, and moves on when that is archived. It never waits while the archive lags by less than half a leap. A draw costs one more comparison.

**Cost.** With the repository away, a `serial` waits after ten million numbers, and a sequence of six digits after 10,000. A `setval` beyond the leap waits for one upload.

**A change of the catalog** may be lost too, and the earlier definition then measures the leap. The first draw after any `ALTER SEQUENCE` used to wait, which stopped payments for a whole outage, even if the change was days old.
It also missed a commit that came after the first draw, `TRUNCATE ... RESTART IDENTITY`, and a column that made the leap long. Now the earlier leap bounds the sequence from the change's commit until that is archived.

The bound is in the sequence's page from before the commit, so any primary that has the change has the bound.

**A transaction that draws after its own change** cannot wait for its own commit to be archived.

| Option | Outcome |
|---|---|
| Hold its answer back until then | Other sessions would already see its rows |
| Move the earlier sequence past those numbers, and wait for that | A cancel or a failover during the wait would leave the live sequence far ahead, or exhausted |
| **Reserve them in the earlier sequence's limits, and wait for that** | Chosen. Only a leap heeds a reservation, and the next draw from that tree strikes it out |

**Log of 0.4.0** that names no sequence only drew a warning from `rollback`. That now needs `--accept-data-loss`, and leaps.

## What has no fix

If archived log is lost too, or there is no repository, take two runs. In one, nothing follows the last byte that survives. In the other a client calls `setval` to just before the number that the first will give after the loss, and draws it.
No wait helps, since the loss takes every witness that could be waited for. All that survives is equal in both runs, so the second gives that number again. Only etcd could be a further witness, and the same two runs apply once it is lost too.

A sequence whose creation is lost gives nothing twice, since it no longer exists. Its namesake starts afresh, as it does after any `DROP SEQUENCE`.

## Forgotten losses

If a loss's leap is lost together with every record of that loss, the next loss may leap just as the first did.

| Option | Outcome |
|---|---|
| The first number after each loss waits for the archive | Built by accident, and taken out. An operator who has given up the repository too could take no payment until there was a new one |
| **`recover-etcd` leaps once more** | Kept. It covers one forgotten `failover`, with or without a repository, and nothing waits. No fixed count covers a forgotten loss of its own kind, since both runs are then equal |
| The first number waits for the archive, unless the repository was given up | An outage of the repository just after the command would stop payments |
| **The repository notes each loss before it is accepted** | Chosen. The command has just read the repository, so nothing new waits. The next loss takes a later timeline than the note's, and leaps for each timeline in between |
| The leap grows with the time of day | To outrun any number of forgotten losses it needs about one leap a minute. An hour's outage would then cost a `serial` 600 million numbers, and a week's would put a `bigserial` past 2^53, which JavaScript rounds |

We first dismissed the note, since it matters only if the first upload, a second later, is lost. But a second disaster right after the first is just when that happens.

Without a repository at both losses, the two runs of the last section apply again: the forgotten tenure may have moved the sequence anywhere, and nothing of it survives.
