# Rollback as a rewind

## The problem

A rollback took twelve commands on five nodes, and its outage followed the size of the database. One folder was restored, which read all its pages.
Every standby then resynced, so the primary read its data four more times: 263 s without writes at 200 GiB of sparse pages, and by arithmetic three hours at 2 TB and 1 GB/s.

The floor is the pages that changed. The log only redoes, so one node must get their old contents from the repository, and a second must have them before a write can be saved.

## Result

Five nodes shared four cores of a crowded machine, so bytes say more than times. The mistake changed 89 to 96 MB of pages, which is 1% of 8 GiB. There were three runs of each new figure, and one of the old.

| Sparse pages | Way | The new primary reads | Without writes | The command |
|---|---|---|---|---|
| 8 GiB | Restored folder, after a third of that mistake | 35.0 GB, after 8.7 GB by `restore --reuse` | 40 s | |
| 8 GiB | **Rewind** | 0.24 to 0.25 GB, or 2.9% | 1.0, 1.4 and 2.0 s | 3.2 to 5.8 s |
| 200 GiB | Restored folder, measured earlier on 0.4.0 | Four times its data | 263 s | |
| 200 GiB | **Rewind** | 1.2 to 1.5 GB, of which 1.0 to 1.3 are page versions | 3.0, 3.2 and 3.6 s | 7.1 to 7.8 s |

At 8 GiB, the primary reads the changed pages once from its staging file and once for the first standby, with 42 to 60 MB of versions and 10 MB from the repository.
That standby then reads 265 MB for the other three.

## Free pages

A backup leaves free pages out, so the repository gives a blank for a page that was free then and reused past the target. A standby that never made that change keeps its old bytes.
That is why nodes resynced.

| Option | Verdict |
|---|---|
| Backups keep free pages | Larger backups, and deleted data would outlive them. Old backups would not do |
| The leader hands out a list of its blanks | Some node must keep it for as long as any member is away, through failovers |
| Log those pages as vacant | Only a free page may be vacant, and a blank one may also be one that was never written |
| **Log a record that clears each** | 8 to 11 bytes a page. Every node gets it by replay, whenever it returns |

With that, the rollback is an ordinary timeline that lost data, and backups need no new rule.
Without the record, 2 of the first 21 simulated runs failed: pages differed, or replay met a blank where it expected a page.

## Which node prepares

Only the last was built.

| Option | Verdict |
|---|---|
| The primary, while it serves | Pages go on changing, and those need a second pass over all log since the backup, with writes stopped |
| A standby, writing in place | One copy less within the outage. But a refusal or a crash then leaves a folder that needs a resync, and a single node has no source for that |
| **A standby that stops following, and stages** | Its pages stand still, so one pass is enough, and nothing changes before the record does. It costs disk space, and 0.6 s of the 3 s above |

## Other choices

- **Versions, not log, name the pages.** A standby has usually deleted the log back to the target. Versions are a thousandth of the pages, kept twice.
- **One standby goes first.** With all four at once, the primary would read 6% by the figures above, and the first write would wait for a quarter of its link.
- **The stop is a field of the record** that already existed, `stopped_at`. So both ways share the test that nothing unarchived is given up, and one compare-and-swap decides between resuming and rolling back.

## Wrong guesses

- A node that has no page past the target seemed to need no rewind. But it could then join the sync set, and lead, before the sequences had been moved on. Now every node waits for the primary's page server.
  51 simulated runs without that rule did not meet the case; a test of the plan holds it.
- A second attempt seemed able to make its list anew, as after a failover. But a version may fall before its page is synced. 119 simulated runs without the stored list passed, since that takes 262,144 pages;
  `RewindAfterRollback.CopiesAgain...` fails without it.
- The guard against a forced failover seemed to cover both ways, but it read only the restored folder's field. With the leader lost, `failover --accept-data-loss` brought the mistake back in silence.
  If the leader had claimed the repository, the command called that an old copy, and advised the one flag that skips the guard.
- A standby looked for a rollback only as its turn began. The leader's fence begins that turn before the record arrives, so it served the given-up rows for as long as the leader was down.
- A history that was given up before the target seemed to have had its numbers passed. But that rollback's state may have lacked the sequence: back too far, forth past a `DROP TABLE`, and back
  to the right point gave 5,000 numbers again. Now only a rollback that the target's own history holds counts.
- One request to stop writes seemed enough. A leader that stalled missed the stop, and waited a minute for it, while a shard with no other standby saved nothing. It now asks again each second.

## A stopped shard

A restored folder has blanks of which no log tells, so the other nodes resynced and read everything.

| Option | Verdict |
|---|---|
| Rewind, and log a record that clears each blank | Blanks may be most of a database. And a node that is behind would replay old edits onto copied blanks. Not built |
| Derive the blanks from two lists of changed pages | No new message, but it misses a stale free page from an incremental of 0.4.0. Not built |
| **Resync, but compare versions in place of hashes** | 8 bytes a page on the link, and no new state. An interrupted one reads what is left |

With five nodes of 8 GiB, the primary read 0.45 GB and the others no page; writes resumed after 8.0 s, of which `restore --reuse` took 5.5 s. That still reads all pages of its folder.

## What is left

- With 1.2% of 200 GiB changed (`bench/sparse.py --rollback`), writes stopped for 6.3 s. But the new primary read 15.0 GB until all served, which is 7% against a target of 5%:
  10.1 GB of pages, 2.6 of staging and 2.1 of versions. That is four times the changed pages, so it may have served every standby. We did not find out.
- Each node reads all page versions two or three times. That is about half of the outage at 200 GiB by estimate, and grows with the database.
- The leader reads the log since the backup once for each `cache_size` of changed pages, on one thread, and fetches whole pieces. `PastPages` is the one place where ranged reads and runs of changes would go.
- A change of primary while the standby prepares ends the command, and its work is lost.
- A target before an earlier rollback to a restored folder still needs that way.
