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
| Storing the archived state in the sequence's page | A new format, which the reader of 0.4.0's log depends on |

**After a failover** the new primary does not know what the archive has of a sequence, and waiting for it would stop payments whenever the repository is away. So each tenure may go one leap from where it found the sequence.
At first that went for any state that it found. But a range is logged before its numbers wait, and so is a `setval`, so the next primary could start far beyond every leap.
Such a record now has a mark, and whoever finds it waits until it is archived. Nodes remember how far the archive reaches, so an old mark stops nobody in a later outage.
A loss leaps once for each timeline that is lost as a whole, and once more for each loss among those, which [the list of breaks](list-of-breaks.md) counts.

**Under load** the archive never has the newest range. So a sequence also remembers one earlier record, and moves on when that is archived. It never waits while the archive lags by less than half a leap. A draw costs one more comparison.

**Cost.** With the repository away, a `serial` waits after ten million numbers, and a sequence of six digits after 10,000. A `setval` beyond the leap waits for one upload.

**A change of the catalog** may be lost too, and the earlier definition then measures the leap. The first draw after any `ALTER SEQUENCE` used to wait, which stopped payments for a whole outage, even if the change was days old.
It also missed a commit that came after the first draw, `TRUNCATE ... RESTART IDENTITY`, and a column that made the leap long. Now the earlier leap bounds the sequence from the change's commit until that is archived.

**What stays.** If archived log is lost too, no witness is left, and the old proof holds. At most nine lost timelines count, since failed elections use up numbers too, and each leap takes a hundredth of a short sequence.
A transaction cannot wait for its own commit to be archived, so its draws after its own change are not bounded. Nor does a new primary know of a change after which nothing was drawn.
A sequence whose creation is lost leaves nothing to leap from, and waiting for that would make every new table wait for the repository.

**Log of 0.4.0** that names no sequence only drew a warning from `rollback`. That now needs `--accept-data-loss`, and leaps.
