# Settling a commit in doubt

**The problem.** A crash left up to five direct clients of eight without an answer to their `COMMIT`. Those without a key of their own could not find out what had happened.
PostgreSQL has `pg_xact_status` for that. Tideline forgets a transaction's status as soon as no reader needs it, which is within a second.

| Option | Verdict |
|---|---|
| Keep every transaction's status | Every commit would edit one more page, for the few clients that ask |
| Search the log for the commit record | A minute at peak is 20 GB, and a node keeps less than that |
| Let clean-up list the aborted ones | Cheapest, but any id that it has not heard of would count as committed |
| A row for each id, in a tree | About 100 bytes each, with versions and expiry, and a rollback to a savepoint would take it |
| **Two bits for each number, in a ring of 2,000 pages** | Chosen. 16 MB keep 64 million numbers, nothing expires, and only those who ask for their id pay: one short record, and one edit in the commit |

One bit would not do: a transaction that committed without asking, and whose id a client took from the stream of changes, would read as aborted.

**Ids that are given twice** would make a lost payment look committed. We found four ways:

| Way | Rule |
|---|---|
| A failover loses the record of a range of numbers | The id leaves only once the log is saved up to it, as before |
| `tideline.confirm = 'commit'` let answers leave earlier | A transaction that has told its id confirms every answer |
| A rollback or an accepted loss | Numbers leap by 2^36, and by a random amount up to as much again, in case an earlier leap is lost too |
| A restore as a new shard, whose record lists no break. We missed this one at first | The meta page has a mark of the shard, and numbers leap where that is another's |

A leap at every promotion would need no list of breaks, but a loop of crashes could use up the 2^52 numbers in a day.
A rollback by more than 2^36 transactions, twenty days at peak, can still give an id again, long after anyone would ask.
