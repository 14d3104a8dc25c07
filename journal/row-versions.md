# Row versions, status and clean-up

Figures are from `bench/micro/txn_ledger.cpp` (the drill's transactions without SQL, network or a wait for
the flush) on a shared 32-core virtual machine whose load average was 15 to 80. Rates varied by a factor
of two between identical runs. Log bytes did not.

## Where old versions live

Every byte that a page edit moves is logged, shipped four times and archived, and nothing may sweep 2 TB.

| Option | Log for an update of 16 bytes in a 200-byte row | Clean-up |
|---|---|---|
| New version beside the old, in the leaf | Over 200 bytes, and more to prune it later (reasoned, not built) | Must find dead versions: a sweep, or luck |
| **Newest in place, the differing bytes in a version page** | 90 bytes (measured) | Follows the version pages, and for a committed update does nothing |

A whole ledger transaction logs 525 bytes in four records, its share of splits and clean-up included, and a
`receipts` one 8,180. One thread made 89,000 ledger transactions a second, 16 made 602,000 and 128 made
930,000, at 15 to 21 microseconds of processor time each. The price is on aborts and erasures, which
clean-up must visit row by row: 1.4 to 2.0 million a second on its one thread, at 60 bytes of log each.

## Where the status lives

The first design had striped status pages indexed by transaction id. They need a directory, a rule for
truncation, and a latch that unrelated commits share. We reasoned, without building it, that a status can
instead be the transaction's first record in a chain of version pages that it has to itself. The commit then
edits a page that the transaction has already pinned and dirtied, so it cannot fail or wait, and there is
no second structure to extend, checkpoint or miss in a backup. Looking a status up takes two page visits, so
a primary also remembers the last 65,536 fates in memory.

There are no subtransaction ids. Writes are numbered within a transaction; a snapshot and a savepoint each
remember a number, and rolling back to a savepoint undoes the later records at once.

## The hot account

We expected the hand-over of the busiest row's lock to cap the whole system, and planned a strict queue.
A strict queue makes every hand-over cost a wake-up, so we built a queue that a newcomer may pass while the
row is free, with a short spin first. With 20,000 accounts, three one-second runs each:

| Spin | 16 threads: thousands a second | Sleeps | 128 threads: thousands a second | Sleeps |
|---|---|---|---|---|
| None | 571, 482, 231 | 11,849, 7,671, 1,442 | 493, 270, 364 | 25,896, 11,029, 15,890 |
| **20 µs** | 638, 516, 282 | 1,680, 1,525, 972 | 364, 283, 610 | 10,489, 9,053, 15,390 |
| 100 µs | 882, 453, 347 | 417, 1,319, 1,069 | 382, 236, 641 | 8,639, 7,862, 13,983 |

The rates are within the noise. The spin saves most sleeps while threads have processors of their own, and
a longer one adds little. Through SQL on three nodes with 256 clients, `ledger` ran at 58,100, 16,600 and
54,500 a second beside `uniform` at 30,400, 16,000 and 52,200, as the machine's other load came and went.
So the hot row was not the limit there. The strict queue was not measured.

## Removing the defences

Each was removed in turn, and the tests of `tree` and `txn` run. Four went unnoticed and one was caught only
by accident; those five got new tests, which then failed as they should.

| Removed | Caught by |
|---|---|
| A standby's look at the horizon | `AReportedSnapshotIsKeptAndAnOvertakenOneFails` |
| Logging the horizon before cleaning | `TheHorizonArrivesBeforeARowIsRemoved` (new) |
| Clean-up staying behind saved; a reader's dependency; a writer's dependency | `ASessionDependsOnTheCommitsItHasSeenAndNoOthers` |
| Keeping version pages until every snapshot knows they are settled; blanking a merged node | `EverySnapshotKeepsItsContentsAndNoPageLeaks` |
| Striking out a request to free a page | `CleanUpAfterARestartDoesNotFreeAReusedPageAgain` (new) |
| Logging transaction numbers | `PromotionAbortsWhatWasUnfinished` |
| The fence check on inner nodes | `NoHintMisleads` (new) |
| The owner check when a page is freed | `ALateReleaseCannotTakeAPageFromItsNextOwner` (new) |
| Moving a standby's snapshot up to a meta page that ran ahead | `ASnapshotsCatalogVersionIsThatOfWhatItSees` (new, and only in some runs) |
