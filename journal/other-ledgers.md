# Other schemas on the commit path

We profiled six shapes of ledger through SQL, looking for costs that the drill's workloads hide: one node on a memory
file system, 32 clients, 4 s, on a busy 32-core machine. Rates varied by a factor of two there, so only log bytes are given.

| Shape | Log bytes a transaction: 45dc2b4, 767cec9 | What the profile showed |
|---|---|---|
| Two postings and two balances, three secondary indexes | 1,931, 1,800 | Index entries in the commit's summary, where nothing showed them |
| Two postings with sequential keys | 362, 371 | A third of the time in inserting, mostly waiting for the last leaf's latch |
| A queue: insert one, delete one | 476, 465 | The same at both ends |
| One account in every payment | Not measured, 273 | Waiting for that row |
| Rows of 1.5 KB; of 3 KB | Not measured, 166; 3,261 | A row over 2 KiB is written anew for any change |
| `receipts` | 8,376, 8,280 | Leaves that once held 1 KiB values stayed nearly empty |

**Changed.** A leaf's slots are searched eight at a time, which shortens the hold on its latch; no gain could be told
from the noise. Clean-up logs a leaf's tombstones together, so deleting a row with one index entry takes 120 bytes in all
instead of 167, and it does 2.6 to 3.2 million a second instead of 1.9 to 2.3. It also merges leaves whose rows have shrunk.

At 40,000 receipts a second with a standby, the page files stopped growing at 966 MiB, of which 781 are the live receipts.
So freed pages are reused at once, and what gets dirty is the values themselves.

**Not changed.**

- *Keeping a wide row's small columns in the leaf.* It would cut the 3 KB case twentyfold, but an older standby would
  misread such rows during an upgrade.
- *Bulk delete.* A million rows with an index take 550 to 640 ms before and after, and PostgreSQL 451 ms on the same memory
  file system. Half is in `txn` and `tree`, spread evenly. PostgreSQL leaves the index for later, so it does half the writes.
