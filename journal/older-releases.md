# What older releases need

These are the full checks and upgrade steps that each release up to 0.6.0 came with, as they were written then. [Upgrading](../docs/upgrading.md) has the present steps, and the most important of these checks.
A row that speaks of "now" means the release of its heading.

## 0.6.0

### If you ran 0.5.0

The upgrade does not mend what a bug has stored. Make these checks after it. **If you ever ran `rollback`, take [its steps](#if-you-ran-rollback) before it.**

**Nodes and backups**

| If | Then | Do |
|---|---|---|
| You have backups | A kept backup may have lost its log, the archive may have gaps, and monthly backups may be gone | Run `backup verify`, `backup verify --second` and `backup list`. The other repository may have what one lacks. Otherwise it cannot be mended, so take a full backup. Verification fails until the backups before the gap expire; a kept one needs `backup keep ID --release` for that |
| You replaced the first repository, or accepted an old copy of it, with a schedule and a second repository on | That day's scheduled backup may hold another's pieces, and still pass verification | Take a full backup. Do not restore from that one, or from its incrementals |
| You ran `rollback` | A large value that was saved afterwards may be unreadable, and its node `unusable` | `resync` it once another serves, or restore. The repository has the value |
| | If it undid a migration, sequences may have repeated numbers | Look for ids that were given twice, and run `setval` |
| | A slot that was younger than the target was removed | Have its consumer copy anew |
| A rollback failed, and its leader returned later | It may have claimed the repository. `status` then blames a copy of the shard | Run `backup claim` |
| etcd was restored from a snapshot, or one of its machines from an older disk | Saved writes may have been discarded | Run `discarded NODE` for each node, and reconcile the commits that clients saw acknowledged |
| You accepted a loss of data | One number of a sequence may name two payments | Compare the keys in `discarded NODE` with your rows |
| A single node lost power, or was put back to a snapshot | It may have lost its last writes without a trace | Reconcile with your clients' records |
| A node crashed on a suspect disk | It may have a stale block | Run `compare` |

**Rights, rows and indexes**

| If | Then | Do |
|---|---|---|
| Plain roles could create functions or views, or owned subscribed tables | They could become superusers | Review superusers, owners and grants |
| An application gives a temporary table a permanent one's name, and retries through failovers | Its statements may have changed the permanent table | Compare that with a restore from before the failover |
| A function assigns to a field of a `record`, as in `r.amount :=` | The value was not rounded to the field's scale | Search `pg_proc.prosrc`, and reconcile what those functions posted |
| One `ALTER TABLE` added a generated column before its source | It holds values of other rows | `UPDATE t SET g = DEFAULT`. Drop any unique key or index on the column first, and add it again in the same transaction |
| `ALTER COLUMN ... USING` called a function that has `EXCEPTION` | The column may have been erased | Take it from a backup |
| A migration changed a composite type's columns or labels | Prepared statements may have read such parameters by the old schema | Check the rows that they wrote just afterwards |
| An index calls a function of yours, or a trigger created it | It may miss rows, and admit duplicates | `REINDEX` it |
| A check, index, trigger, column's default or generated column has `IS [NOT] DISTINCT FROM NULL` on a composite, compares one with `ROW(...)`, or calls a function whose default has changed | It may mean something else. `\d` shows what | Create or set it again, and check the rows that it has filled or let in |
| A materialized view calls an overloaded function or has grouping sets | It may hold wrong rows | `REFRESH` it |
| You stored the result of a `ROLLUP`, or masked text by a pattern with a bound such as `{06}` | Subtotals may be wrong, and the text unmasked | Run it again |
| You stored results of `jsonb_path_query_array`, or of the builders of `json` | One of over 1,000 levels does not load from a dump | Replace values for which `doc::text::jsonb` gives `54001` |
| A view or a check calls a polymorphic or variadic function that has overloads | Loaded from a dump, it may call one of those | Check who made them before you load it |
| A transaction ran DDL during a query whose `STABLE` function writes through another | Those writes may be lost, or missing from a new index | Reconcile them, and `REINDEX` |
| A migration ran at `REPEATABLE READ` beside other DDL | It may have copied wrong values, or used a renamed or replaced function or type | Check what it made |
| A procedure has a `FOR UPDATE` loop in a block with `EXCEPTION`, and the body updates later rows | It visited them all the same | Reconcile what it posted |
| A query has `(f()).*`, or `(f()).a, (f()).b`, of a set-returning function that writes | It ran once for each column | Look for duplicates among its writes |
| Clients retried a procedure that has a `COMMIT` | What it committed before the error was done twice | Look for duplicates among its writes |
| You copied an example client | It paid from or to accounts that do not exist | Look for transfers whose payer or payee is not in `accounts` |

**Partitions**

| If | Then | Do |
|---|---|---|
| A default partition took writes at `REPEATABLE READ` while partitions changed | It may hold a sibling's rows | `DETACH` and `ATTACH` it in one transaction. `23514` means that it does. Look for duplicates as you move them |
| A partition key has a pattern with a bound such as `{06}` | A literal pattern keeps its old meaning, as text. One that is computed, or from a column, does not, so rows may lie in the wrong partition | `DETACH` and `ATTACH` each partition in one transaction, and move the rows if that gives `23514` |
| A foreign key with an action refers to a partitioned table | Children may have been deleted, or left to another parent | Take them from a backup |
| You ran `REINDEX CONCURRENTLY` on a partitioned index | It may be valid and not enforced | Unless each partition has an attached, valid index, drop it and create it again |
| A trigger was replaced while it was disabled | It is still off in the partitions | `ENABLE TRIGGER` |

**Streams and salvage**

| If | Then | Do |
|---|---|---|
| A subscription saw a publication replaced, a table replaced, attached or renamed, or a failover, rollback or restore on either side | It may lack commits, or keep lost ones | Compare both sides with [`fingerprint.sql`](../docs/examples/fingerprint.sql), and copy anew if they differ |
| A subscription's keys are only on partitions, or replica triggers fire on rows that move between partitions | It may have changed the wrong row, or lost an update | The same |
| The shard has a subscription, and a consumer with `origin = none` | That consumer also got the subscribed rows | Check its tables for them |
| A consumer reads two publications, one with `publish_via_partition_root` and fewer actions | It may lack updates and deletions | Compare both sides |
| You moved in while sessions had temporary tables | Sequences may not have been carried over, nor all tables compared | Move each sequence past its highest number in use, and look for numbers that were given twice |
| A replica trigger calls changes off in a table without a key, or relies on `set_config` | It may have fired too often | Check the rows that it wrote |
| You ran `salvage` after a column was renamed or retyped, a partition truncated or detached, a label renamed, a foreign key added, or a key changed or used again; or with a foreign key of several columns | Rows may be missing, overwritten or wrong | Compare with a [read-only copy](../docs/recovery.md#a-read-only-copy) at that moment |

### If you ran `rollback`

A standby that was down during a rollback by 0.5.0 may lack commits from before the target, and so may each backup that it has helped with since.
`backup verify` does not notice that. Take these steps **before the upgrade**, whose last restart could make that standby the primary.

1. Run `compare`. If a standby that was down then has led since, also `restore` into a spare folder, with a `--backup` from before the rollback.
   If that says that a page "does not fit the log", or if all standbys are `unusable`, the primary is the wrong one. **Resync no node then,** although `status` advises it, and see below.
2. Stop all standbys that differ, since a resync by 0.5.0 may copy from any standby. Start and `resync` them one at a time.
3. Run `compare` again, and repeat until all nodes agree.
4. Take a full backup, even if no node differed. An incremental would keep the wrong pages.
5. To restore or roll back to a moment between that rollback and the new backup, always give `--backup` with one from before that rollback.
   After such a rollback, take a full backup again.

If the wrong node has led, the log that it wrote does not fit the right pages. To get the missing commits back, give up those of its time:

1. Find the timeline before the one in which it first led. `status` draws the timelines, and the node's log says which it led.
2. [Roll the stopped shard back](../docs/recovery.md#roll-back-to-a-restored-folder), and give `restore` that `--timeline` and the older `--backup`.
3. Take a full backup, and post again the commits that `discarded` lists.

### Upgrading from 0.5.0

A shard upgrades node by node, under load. Data folders, logs and backups of all earlier releases open in place. Starting 0.5.0 on a folder in which 0.6.0 has run is not tested.
From 0.4.0, take [its steps](#upgrading-from-040) too.

**While 0.5.0 still runs:**

1. If you ever ran `rollback`, [mend the standbys and take a full backup](#if-you-ran-rollback).
2. Grant the rights that are now needed.

   | A role that | Needs |
   |---|---|
   | Has been granted nothing, but puts over 16 MiB a minute into temporary tables | Any right on some table |
   | Calls `nextval` on an identity column's sequence | `USAGE` on it |
   | Adds a key or a serial column, or renames an index or a sequence | `CREATE` on the schema |
   | Alters a partitioned table | To own its partitions |

3. Look at your functions and indexes. The upgrade [rebuilds indexes whose results change](../docs/upgrading.md#after-the-upgrade), and 0.5.0 can then no longer write their tables. These cases need you.

   | Case | Do |
   |---|---|
   | A function's body, or a pattern that is stored in a row, has a malformed bound such as `{1, 4}` or `{4` | Mend it. It now gives `2201B` |
   | An index's function catches `OTHERS` around something not immutable, such as a cast from text to a date | Drop the index, and rewrite the function. The index would become invalid, and a unique one would refuse rows that reach that code |
   | An index's function has `EXECUTE` | Rewrite the function. The index goes on working, but `REINDEX` and the load of a dump refuse it, and no type or immutable function can be changed |

4. Change clients and queries that do any of these.
   - They retry a procedure that has a `COMMIT`. Once it has committed a write, it fails with `40003` in place of `40001` and the like. Retry that only where it is safe.
   - They count on `SELECT f() LIMIT n` to run a function in SQL to its end, or loop over `SELECT f()` while altering a table that `f` reads. Write `SELECT * FROM f()`.
   - They expand `(...).*` to over a million terms. Use a subquery.
   - They tell a primary by a NULL from `pg_last_wal_replay_lsn()` or `pg_last_wal_receive_lsn()`. Use `pg_is_in_recovery()`.
   - They resume a stream at a commit's end + 1, which can skip the next commit, as on PostgreSQL. Use its end, or `commit_lsn + 1`.
5. Prepare subscriptions, which now stop where they used to leave changes out.
   - Let every table in `pg_subscription_rel` reach state `r`. Otherwise one that got a partition during its first copy must be copied again.
   - Run `REFRESH PUBLICATION` if a table was published later or replaced here, and do so after each such change from now on.
   - Take temporary objects and `SET CONSTRAINTS` out of the triggers of subscribed tables, unless a superuser owns the table.
   - Replace a publication in one transaction. With `copy_data = false`, a slot of your own must exist first, and must not be advanced by hand.
6. If etcd is not the shard's own, list each of its members in `etcd_endpoints`. Behind one address, two silent nodes stop every election, and each failover from a silent primary needs the repository.
7. If you added a second repository after `init`, put its settings and secrets in the folder that `node add` uses.
   If you removed one, run the `backup unpin` that `status` gives. Nothing expires until you do.
8. Let each node that may become the only member write [its folder of marks](../docs/failover.md#a-single-node). The packaged unit does.
   In a unit of your own, add `StateDirectory=tideline-marks`. In a container, set `TIDELINE_MARK_DIR` to a volume apart from the data. Without its marks, a node waits after a crash.

**The upgrade:**

9. See that all members run. Install the package, also where you only run commands, and [restart the nodes in turn](../docs/operations.md#restart-without-downtime), the primary last.
   Until all are upgraded, change one member at a time, and do not roll back, since a node of 0.5.0 is not asked whether it has room.
   Upgrade the last whole standby before you `resync` it.
   With the shard's own etcd, then restart `tideline-etcd` on each machine in turn, with `tideline status --wait 5min` in between. Until then, etcd takes up a certificate that the nodes refuse.
   Meanwhile two silent members stop elections, if a member of etcd is down too.

**Afterwards:**

10. Let the primary settle the older indexes. Meanwhile queries do without some, and a rebuild holds up writes to its table.
    Then mend those that `SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid` shows, and create those of step 3 again.
11. Run `backup keep ID --cold` for each backup whose folder you have moved out of a repository. It counts as lost otherwise.
12. With an encrypted repository, run `backup verify`. Earlier passes no longer count, and 0.5.0 takes the new reports for damaged ones. Read reports with `backup report`.
13. Update your scripts and runbooks.

    | Case | Now |
    |---|---|
    | `node remove`, `node replace` or `node bar` would leave one whole copy | It needs `--accept-one-copy`. In the admin API that is `accept_one_copy`; send `member.add`, `member.remove` and `member.bar` to the primary |
    | All nodes and etcd restart, and one member stays away | Run `failover --without NODE`. The repository no longer ends that wait |
    | All machines boot at once, or a single node reboots | Run the `backup unpin` that `status` shows. Until then the repository keeps up to one more window of backups and log |
    | `node add`, or a `node remove` that leaves two members, while no standby answers | It needs the repository. If that is lost too, first run `failover --accept-data-loss --without-repository` |
    | A single node moves to another machine | Stop it cleanly, and keep its etcd's data. Otherwise it [waits for your word](../docs/failover.md#a-single-node) that the folder is the newest |
    | A failover or a rollback accepts a loss | Sequences leap. Use `setval` on any whose numbers must stay small |
    | A lasting slot is created | It needs the repository |
    | `verify_interval` with a second repository | It downloads from that one too |
    | `recover-etcd` after the primary or all its synchronous standbys have restarted, while the repository is away | Bring that back, or [add `--without-repository`](../docs/recovery.md#when-etcd-has-lost-its-data) |
    | A forced failover, or `recover-etcd --without`, while the second repository is away | It needs `--without-second-repository` |
    | `backup init` while the old repository may still be there | [Move by way of a second one](../docs/backups.md#a-new-key-or-place), or add `--without-repository` |
    | `salvage` [is not sure](../docs/recovery.md#when-salvage-is-not-sure), as when a table has both lost and new keys outside the history window, or under a primary of 0.5.0 | It creates its schema and exits 1. Read `doubts` and `differences` in `--json`. With differences, `put_back` is empty |
    | A caller of the admin API closes its sending side during a long operation | That counts as hanging up, so keep it open |
    | You copied the scripts of [moving in](../docs/streams.md#moving-in-from-a-live-postgresql), or the [examples](../docs/examples) | Copy them again |

14. Make the checks [above](#if-you-ran-050).

## 0.5.0

### If you ran 0.4.0

| Distrust | Because | Do |
|---|---|---|
| The archive, if the S3 key may not delete, or a load balancer stands before the bucket | The check for old copies of the bucket could be off, so log could go to such a copy | Run `backup verify`, and take a full backup |
| Numbers from sequences after a `rollback` | They were given a second time | Look for those that other systems hold twice |
| A `DELETE` or `UPDATE` under `EXISTS` of a `UNION` with no select list | It was true for every row | Compare the table with a restore from before |
| A unique index on `lower(name)` with text that is not ASCII, after a move from PostgreSQL | It admits names that differ only in case | See step 7 below |
| Backups taken after a column was dropped, if its values had to go | They still hold the values, even after `VACUUM FULL` | Take a full backup once the primary has logged `dropped_columns.erased`, and expire the older ones |

### Still left by 0.3.0 and earlier

These remain in a shard or a repository that such a release has used. [`tests/known_issues`](../tests/known_issues) has a test of each row, unless it says otherwise.

| Trigger | Cost | To avoid it |
|---|---|---|
| Under 0.3.0 or earlier, a disk lost a page's write together with every record of it | A primary builds on the old page | Run `compare` after an upgrade, and keep `page_check_interval` on |
| Under 0.3.0, a table was renamed after a commit's first 16 changes, and another has its name now, or `--until` or `--min-rows` passes that commit over (no test) | `log --table` with the old name misses its earlier commits. It warns if it meets such a commit | Search by the new name too |
| 0.3.0 has expired a quiet shard's log | `--to-time` before the next commit is refused | Use the `--to-lsn` that the refusal gives |
| 0.2.1 restores a backup of 0.4.0 | The node is unusable | Restore with this version |
| Under 0.3.0, a domain over an enum was put in a foreign key, or compared in a view | PostgreSQL cannot load that part of a dump | Give both columns the enum itself; run `CREATE OR REPLACE VIEW` |
| A recursive view of 0.3.0 loses a domain (no test) | That view may not load from a dump | Cast the values to the base type throughout |

Their backups, log and commands also differ:

- Their incrementals may lack pages. A restore passes them over, says so, and needs the log from their full backup on. A new incremental that would build on one is taken as a full backup.
  While the repository has one, `restore --reuse` saves nothing.
- `log --table` lists their commits of over 16 changes as `(perhaps)`. If it meets a commit whose renames 0.3.0 did not record, and finds no certain commit, it lists all earlier ones.
- The start of a key that 0.3.0 deleted can stay in new backups, as a boundary between pages, until that page is next cleaned.
- A copy of the shard's machines from before the upgrade from 0.3.0 can pass for the original after a restart, [as a copy of whole disks can](../docs/backups.md#when-a-shard-is-copied).
- Commands of 0.3.0 do not see the pulses in a bucket with versioning, so do not run their `backup expire` there.

### Upgrading from 0.4.0

A shard upgrades node by node, under load. Data folders, logs and backups of all earlier releases open in place. **There is no way back for a
data folder:** 0.4.0 cannot open one in which 0.5.0 has run, nor serve a shard that 0.5.0 created.

1. From 0.3.0 or earlier, first [bring every node to 0.4.0](#upgrading-from-030). Nodes and tools of 0.5.0 refuse those before 0.4.0.
2. Check the repository. The primary must be able to reach it, or every node keeps its log. An S3 server must support `CopyObject` within
   the bucket, which needs no right beyond get and put. NFS must be mounted with `lookupcache=positive`.
3. If you expire by hand, or keep fewer than four backups, leave room for three more and their log, or turn the grace off in step 9.
   Expiry now spares the backups from before a restart of the primary for three days, and the upgrade is such a restart.
   If an expiry of 0.4.0 was interrupted, let it finish first.
4. Check any scheduled job that runs `VACUUM FULL` or `REINDEX`. They now rewrite the table, hold up its writes, and need room for a second copy.
   Mend any constraint, index or view whose regular expression repeats an anchor, such as `^+`, since it would now fail.
   Rename any session setting of your own that begins with `tideline.`, also in `ALTER ROLE ... SET`. A role that has one could no longer log in.
5. If you have a systemd unit of your own, give it the three `RuntimeDirectory` lines of `packaging/tideline.service`. Load the new alert rules.
   Large values now stay in `log/*.kept`, so **those files are data**. Where such values are replaced, [leave more room](../docs/getting-started.md#disk): up to a third more in the long run, and two and a half times their size while the old pages are given back.
6. Install the package, which now needs `libicu72`, `liblz4-1` and `libpq5`, and [restart the nodes in turn](../docs/operations.md#restart-without-downtime), the primary last.
   The first new primary reads each table once that has ever had a column dropped, and logs the rows that it changes.
7. An existing shard, and its restores, go on casing only ASCII, since its indexes depend on that. To move to Unicode, stop writes, and load its
   `pg_dump` into a new shard. First mend the values that a unique index would then find equal, and add `COLLATE "C"` to columns that must keep to ASCII.
8. Once every node runs 0.5.0 and you mean to stay, run `tideline node finish-upgrade`, and take a full backup. Until then the repository keeps its old formats, from which a restore on demand is slow.
   New kinds of objects, such as functions, partitions, array columns and slots, are refused with `55000` until every member answers and runs 0.5.0. Their first use also finishes the upgrade.
   From then on, nodes and tools of 0.4.0 refuse the shard. Do not run 0.4.0's `backup expire --repo` on its repository, since that ignores slots, pins and kept backups.
9. Earlier grants lack `TRIGGER`, so grant it where a role other than the owner needs it. Under 0.5.0, create the shard's first function before that, or the grant does nothing. Under 0.6.0, run its `node finish-upgrade` before `GRANT ALL`.
   To turn the grace of step 3 off, set `backup_grace_intervals=0` now. 0.4.0 does not start with that setting.

## 0.4.0

### If you ran 0.3.0

**Distrust every restore or rollback made from an incremental backup.** The default schedule takes them, and a restore's plan lists them
as `incremental`. With no fault at all, a table could gain foreign rows or be lost, if any table or index had been dropped, truncated or
rebuilt since the full backup. `backup verify` passed. Restores from a full backup, or from the archive alone, did not have this fault.

- Restore again with 0.4.0, to the same target, and compare the tables. It passes over the incrementals of 0.3.0 and earlier, and
  replays the log from their full backup. That takes longer, and is refused if that log has a gap.
- A shard that was rolled back to an incremental may hold the damage, and a restore to a later point may be refused ("does not fit the
  log"). Compare it with a restore to the rollback's target, mend it, and take a full backup.

| Also distrust | Because | Do |
|---|---|---|
| The shard after `failover --accept-data-loss`, `recover-etcd`, `rollback`, or an etcd snapshot | Each could take a silent node or repository for an empty one, and give up more writes than it had to | Restore the old history with `--timeline N` before it expires. Compare, and enter what is missing again. What was never archived is not there |
| Restores across a time when a node had a stale or missing mount, or a wrong S3 address | Log and backups could go to the wrong place, and count as archived | Run `backup verify`, look for a repository under the mount point, and take a full backup |
| A scheduled backup that ran during a rollback, and was completed afterwards | It could lack pages that the rollback's restore had left out | Run `backup verify --backup ID`, and take a full backup |
| A `--to-time` restore after a rollback or a forced failover | A time in the abandoned history gave the state at the fork | Repeat it |
| Standbys and incrementals after a disk lost a synced write, or a file was put back by hand | One old file could hide changes, or leave discarded writes on a standby | Run `compare`, resync what it names, and take a full backup |
| Decisions taken during a failover in transactions that did not commit, such as a payment declined for lack of funds | A deposed primary could give them stale answers, and a row count could show a discarded commit. Committed transactions were right | Check them again |
| "No such commit" from `log --table`; the lists of `discarded` | Both saw only a commit's first 16 changes, and the first missed `ALTER TABLE` and former names | Search again with 0.4.0. Take an old list's commits of 16 rows as incomplete |
| A clean `status` after a failed verification | Any later pass cleared the failure | Run `backup verify --sql FILE` once with 0.4.0 |
| A view whose query had `schema.table.column` with two relations of that name, or compared one literal with two types | Another query was stored | Create it again from your own source, not from a dump |
| A query with `schema.view.column` and a view of that name from another schema | It could match the wrong one | Run it again |
| The shard, if a machine of its own etcd came back empty or older while another was off | A stale node could lead without acknowledged writes | Run `discarded` on each node, and look for "two histories" in `status` |
| A shard that grew from one node, or has a far zone or a node without one | It could save writes on one disk, or in one zone | See that `sync_set` in `status --json` names nodes outside the primary's zone |
| The repository | Expiry could delete a backup that it was to keep, its base, or any files under `backups/NAME/`. A load balancer's status 200 counted as a stored object | Run `backup verify`, and take a full backup |
| Any restore beside a remount, to a name that was used twice, or to a time while a clock was wrong | It could stop early or late, with exit 0 | Compare its last commit with `tideline log` |
| Values stored after `ALTER COLUMN ... TYPE` ran under traffic | A connection that waited for it kept the old type: times lost their zone, and amounts were rounded | Compare what those connections wrote with its source |
| Tables whose primary keys were renumbered beside other writers | A waiting `UPDATE`, `DELETE` or cascade could skip rows, or write another | [Look for orphans](#checking-the-data). Skipped updates leave no trace: reconcile with the application |
| Writes that were read with `MOVE` or `FETCH` on a portal, or by `EXPLAIN ANALYZE` under a row limit | They could commit in part, or skip key checks | Balance the books, and look for orphans |
| Decisions from a `SELECT ... FOR UPDATE` that had waited, a prepared `SELECT *` after a migration, or a view while it was replaced | They could mix versions, swap columns, or use the old view | Check them again |
| Rows that a `REPEATABLE READ` transaction wrote after it had rewritten their table, as for a new primary key or a column's type | It could overwrite a payment that its snapshot did not see | Reconcile that table with the application |
| Columns, defaults, checks and indexes from DDL that waited while a label, a type or a sequence was renamed | It took the name's old meaning | Compare their definitions and values with the migration |
| A domain's default, stored at `REPEATABLE READ` just after it had changed | It was the old one | Compare the rows of that moment |
| Labels that were stored as text while they were renamed, by a write that waited, an older snapshot or a cursor | They got the old name | Search those columns for it |
| Writes at `REPEATABLE READ` just after a migration swapped schemas, or put a copy of a table earlier on the `search_path` | They went to the old table | Compare the two tables before dropping it |
| Numbers that a `REPEATABLE READ` transaction drew just after their sequence was replaced | They came from the old one | Look for duplicates |
| Numbers from an `UPDATE` of over eight rows with `nextval` | A large or locked row drew twice, which left gaps and put it out of order | Number the rows again, if that matters |
| Values from an `UPDATE` with `currval` and `nextval` in one `SET` list | They were computed in the written order, where PostgreSQL takes the columns' | Compare with their source |
| Values from a parameter of a domain with a scale, a length or interval fields, whether declared or inferred | It was not read as that domain, so text could be cut, and two sides of a transfer could round differently | Balance the books |
| Values from one untyped parameter that went to columns of two types, or to `concat` or a JSON builder before it had a type | The second column got the first one's value, such as a date without its time. The function could get empty text | Compare with their source |
| Payments retried without a key after `08006`, or after `57P01` in a pipeline; cancelled batches | The first attempt could be saved | Look for duplicates |
| Programs copied from `Pay.java` or `pay.go` | A payment to oneself destroyed money | Take the new examples, and look for transfers whose payer is the payee |
| Times from a literal `AT TIME ZONE 'IST'` or `'CST'`; dates from COPY after a `SET DateStyle` was undone | The session's zone was ignored; day and month could swap with no warning | Compare with their source |
| A repeated unnamed statement with an escaped `'now'` | It kept its first value | Check the times that it stored |

Full backups of 0.3.0 may also hold deleted rows until they expire. Keys that 0.3.0 deleted can stay in new backups too, as boundaries between pages.

### Checking the data

This prints a test for each foreign key, which fails with `23503` if it has orphans. Each changes nothing, but holds up writes to both tables.

```sql
SELECT 'BEGIN; ALTER TABLE ' || conrelid::regclass::text || ' ADD ' || pg_get_constraintdef(oid) || '; ROLLBACK;'
FROM pg_constraint WHERE contype = 'f';
```

An index on a float cast to text, or on a time zone's abbreviation, followed each writer's settings, and may lack entries. This lists them, among harmless ones:

```sql
SELECT indexrelid::regclass::text, pg_get_indexdef(indexrelid) FROM pg_index
WHERE pg_get_indexdef(indexrelid) ~* 'time ?zone|date_trunc|::(text|character|bpchar|name)|~';
```

`REINDEX` each, and name a zone in full where one is abbreviated. `23505` means that the index admitted duplicates: remove them first.
Until then, deleting such a row can give `XX001`.

A former owner kept its rights after `OWNER TO`. Revoke those that `relacl` in `pg_class` and `nspacl` in `pg_namespace` still show.

### Upgrading from 0.3.0

A shard upgrades node by node, under load. Data folders, logs and backups of 0.2.1 and 0.3.0 open in place. **There is no way back for a
data folder:** 0.3.0 cannot open one in which 0.4.0 has run.

1. From 0.2.1, first [bring every node to 0.3.0](#upgrading-from-021). Nodes and tools of 0.4.0 refuse older ones.
2. Run `chmod 600` on any `s3_credentials_file`. A node refuses one that others can read.
3. Install the package on each node and on the machine that you operate from, and
   [restart the nodes in turn](../docs/operations.md#restart-without-downtime), the primary last.
4. [Check the data](#checking-the-data), and rebuild the indexes that it lists.
5. Take a full backup, and verify it.
6. Load the new [alerts.yml](../docs/examples/alerts.yml), and the client probes of [haproxy.cfg](../docs/examples/haproxy.cfg).

The fixes hold once every node runs 0.4.0. Until then scheduled expiry pauses, unless `tideline settings set` has given `backup_keep` and
`backup_interval`. A node that 0.3.0 left `unusable`, or in the middle of mending a page, needs `tideline resync`.

| Change | What to do |
|---|---|
| Small changes now wait inside `cache_size`, not in 384 MiB beside it. So do the pages' positions, a thousandth of the data | Raise it if it was tight. A standby may take up to 64 MiB more for log |
| A data folder has [more files](../docs/internals/formats.md#in-a-data-folder), and holes. A change may stay in `patches/` for hours | Copy it only as a whole, and measure it with `du` |
| [Flow control](../docs/failover.md#flow-control) makes writers wait when replay, checkpoints or the archive fall behind | Size by rates that you have held, not by bursts |
| The backup schedule and retention [belong to the shard](../docs/configuration.md#the-shards-settings) | Use `tideline settings set`, or change every member's file |
| An incremental holds every changed page, and all of each 8 MiB in which half changed | Allow for larger ones in the repository |
| Nodes take an older copy of the repository for one that is away | After putting one in place of a lost repository, run `backup init` |
| Of `s3_credentials_file`, the profile `[default]` is used, not the first | Name one so, if there are several |
| 0.3.0's `log` cannot list large commits of 0.4.0. Its `backup expire` is unsafe in a bucket that keeps removed objects | Use only the new program |
| A restore to a time in an abandoned history is refused | Add the `--timeline` that the refusal names |
| `failover --accept-data-loss` and `recover-etcd --without` must read the archive | Add `--without-repository` if it is gone for good |
| `recover-etcd` also asks for every node in `admin_seeds` | Use the `shard.toml` that `node add` and `node remove` keep current |
| `rollback` needs a primary of 0.4.0 that stopped cleanly with its log archived, and an answer from every member's machine | Otherwise add `--accept-data-loss`, or `--without NODE` |
| `status` reports a shard that would not survive the loss of any one node: one of two nodes, with one standby outside the primary's zone, or with three nodes and an etcd of one | Add a node or [grow etcd](../docs/operations.md#grow-etcd), or allow for it in scripts |
| `/health/standby` and `/health/serving` give 503 on a standby that has heard no primary for 30 s | Check your load balancer's fallback |
| `tideline_data_bytes` and `data_bytes` give the space taken, not the files' length | Check thresholds |
| Inside a writing transaction, each answer takes a round trip to a standby, even a row count | Send them together with the commit, where latency matters |
| A query on a standby that is over 32 MiB and 1 to 10 s behind waits for replay. If replay stands still, it may fail with "snapshot too old" | Retry it |
| A node that has lost its `position*` files, or a write to all their copies, becomes `unusable` | Run `resync`. A single node needs a restore |
| A node ends if another folder or volume takes the place of its data folder, `log/` or `pages/` | Mount them before it starts |
| Whatever `max_connections` says, sessions may take half the limit on open files, and a fifth of `vm.max_map_count`: about 13,000 by default | Raise those limits for more |
| A slow or far standby saves writes if it is the only one, or the only one in another zone. Commits then wait for it | Keep a far one out with `node bar` |
| A node without a zone is no longer another zone | Give it one with `node replace` |
| `node replace` under the same name or address refuses the last working standby | Use a new name |
| The shard's own etcd is founded only once two of its three machines run, and a member that lost its data waits | Follow [its log's advice](../docs/recovery.md#when-etcd-has-lost-its-data) |
| An election [waits](../docs/failover.md#when-etcd-has-restarted) where etcd may have gone back in time unseen | Bring back the node or the repository that `status` names |
| The primary reads etcd's `/metrics`, and keeps a second key | Let its user write `/tideline/processes/SHARD` too |
| A single node does not start to lead while its repository is away, unless it stopped cleanly and etcd runs elsewhere or has not restarted | Bring that back, begin a new one with `backup init`, or run `failover --accept-data-loss --without-repository` |
| With the shard's own etcd and two members away, the others wait after their machines have restarted | Start one of the two, or `node remove` it |
| After a crash, a single node that is in another folder and cannot reach itself at `peer_address` passes for a copy | Run `failover --accept-data-loss`, and then `backup claim` |
| With the shard's own etcd, a primary that starts without a synchronous standby, as after `rollback` or a lone node's `node add`, waits for every member if a machine of that etcd has restarted. So does a first election | Start them all, or `node remove` one |
| A shard passes for a copy if all its nodes, or its only one, move at once to other folders, machines or network cards, even as part of this upgrade. So does a rollback to a single node that is not where the last primary was. Expiry, and restores without `--timeline`, are then refused | Run `backup claim` once |
| `init` leaves `s3_credentials_file` where it is, so that it can be renewed | Put it on every machine. If 0.3.0's `init` copied it, point the setting back at the original |
| A backup that a rollback interrupts fails | Take it again. The schedule does so by itself |
| Preparing a statement locks its tables and views, and DDL on a view waits for its readers, as in PostgreSQL | Give DDL a `lock_timeout` |
| Waiting DDL holds payments up for at most 1 s in 5, so it waits for as long as longer transactions overlap | Pause those |
| One untyped parameter for columns of two types, even `int` and `bigint`, gets `42P08`. In an `UPDATE`, `RETURNING` gives it its type before `SET` does. Both are as in PostgreSQL | Cast it at each use, or use two |
| `VACUUM`, `DISCARD ALL` and `CONCURRENTLY` get `25001` from a pipeline's second statement on | Send a Sync first |
| Too many writers or temporary files get `53000`. Short of disk, `ROLLBACK TO` over many rows gets `53100` | Retry; roll back whole |
| A very large row needs two or three times its size in `query_memory`. A table's defaults, checks and index expressions may have 1 MiB together | Raise the setting; shorten them |
| A view of 0.3.0 that has a `regtype`, `regnamespace` or `regrole` literal, or a cast to an enum or domain with no alias, still depends on those names | Run `CREATE OR REPLACE VIEW` for it |
| On btrfs, only new files are overwritten in place, which a full disk needs | Rebuild each node on an empty folder |
| At `REPEATABLE READ`, a transaction that rewrites a table whose rows have changed since its snapshot gets `40001` when it next uses that table | In migrations, `LOCK` the table before the first query |
| `ON CONFLICT DO UPDATE` that sets a unique column, even to its own value, waits for `FOR KEY SHARE` and holds new children up, as in PostgreSQL | Leave keys out of its `SET` list |
| Rows that `OFFSET` skips call `nextval` and take advisory locks, as in PostgreSQL | Put the `OFFSET` in a subquery if they should not |
| In `WHERE`, such a call runs after the cheaper conditions, and under `min` or `max` only at the end of an index, as in PostgreSQL | Put it in the select list if it must run for every row |
| `OWNED BY` needs one owner for the sequence and the table, as in PostgreSQL. A dump leaves out the link of an existing pair that has two | To keep it: `OWNED BY NONE`, `OWNER TO`, and link it again |
| A `LOCK` or DDL that deadlocks with a payment is the one that gets `40P01` | Take the table's lock before writing its rows |
| An identity on a domain, and a view that names itself, are refused. Existing ones stay, but no server loads their dump | Give the column the domain's base type, and its checks; replace the view |
| `DEFAULT NULL` stores no default, as in PostgreSQL. One that 0.3.0 stored stays, and would hide the default of a domain that its column is changed to | Run `DROP DEFAULT` with that change |
| A foreign key on a domain over an enum is refused, as in PostgreSQL. Existing ones stay in force, but no server loads them from a dump | Give both columns the enum itself, with `ALTER COLUMN ... TYPE` |
| PostgreSQL cannot load a view of 0.3.0 that compares a domain over an enum | Run `CREATE OR REPLACE VIEW` for it, which adds the casts |
| A new recursive view whose first term gives a domain, and whose second does not, gets `42804`, as in PostgreSQL. Existing ones work, but no server loads them from a dump | Cast the first term's column to the base type |
| `CREATE OR REPLACE VIEW` cannot give a column another domain, or none, while other views read that view | Cast the column to its old type |
| A foreign key acts after the others once a column of it changes type. If that moves it, the change holds up writes to both tables | Allow for that in migrations |
| DDL gets `55006` after any insert into a table with a deferred key, even of `NULL`, as in PostgreSQL | Run `SET CONSTRAINTS ALL IMMEDIATE` first |
| `lastval()` and `currval()` need `USAGE` or `SELECT` on an identity column's sequence. Other rights follow PostgreSQL more closely too | Grant it, or use `RETURNING` |
| A view of 0.3.0 with `ONLY (t)` or `t *` dumps wrongly once `t` is renamed | Create it again first |
| A regular expression of over about 100,000 characters, with its repetitions written out, may get `2201B` | Shorten it |
| The torture run's `--plain` is gone | Drop it |

## 0.3.0

### Upgrading from 0.2.1

A shard upgrades under load, and either version can lead the other meanwhile. Data folders and repositories open as they are.

1. See that every node can reach every other's `peer_address`, and the repository. Standbys now feed each other, and one archives.
2. Install the package on each node and on the machine that you operate from, and
   [restart the nodes in turn](../docs/operations.md#restart-without-downtime), the primary last.
3. Load the new [alerts.yml](../docs/examples/alerts.yml).

Until every node is upgraded, use no `node bar`, no `rollback`, and none of the new schema features. 0.2.1 cannot read a schema that
has one, so there is then no way back to it. Renames and changes of type are safe.

| Change | What to do |
|---|---|
| Sessions share one `query_memory`: 1 GiB, or a quarter of the cache if that is more. Past it they get `53200` | Raise it if thousands of connections each keep many prepared statements |
| Clients get at most half of the limit on open files | Keep that limit above twice `max_connections`; the package's service does |
| `backup_keep` counts only scheduled backups, and keeps the time that they span | Expect a larger repository if you take many by hand |
| In a bucket with versioning, expiry also deletes old versions | To keep them, deny `s3:DeleteObjectVersion` or use Object Lock |
| Restores and verifications write a lease under `readers/` | Nothing. With read-only access they work, but expiry does not spare them |
| `status` reports more problems, among them a shard of one node | Allow for that in scripts that expect no `problems` |
| A foreign key to another role's table needs `REFERENCES`, which earlier grants of `ALL` did not store | Grant it |
| Plans changed, so rows without `ORDER BY` may come in another order | Add `ORDER BY` where the order matters |
| `pg_roles` lists `pg_database_owner`, and `pg_constraint` every `NOT NULL`, as in PostgreSQL 18 | Filter them out where they disturb |
| Newly refused: passwords over 1,024 bytes, new columns named like PostgreSQL's system columns, over 256 window functions or 1,664 expressions in a query, and `string_agg(DISTINCT c, ... ORDER BY c::text)` | Shorten or rename. Existing passwords and columns still work |
| Tables whose large values are replaced often take up to a quarter more space | Allow for it on the disk |
| `bench/crashes.py` is gone | Use `bench/machines.py --faults` |

## 0.2.0

### Upgrading from 0.1.0

A shard upgrades under load, with no dump and no new backup chain. Either version can lead the other meanwhile.

1. Install the new package on each node, and on the machine that you operate from.
2. [Restart the nodes in turn](../docs/operations.md#restart-without-downtime), the primary last. Each data folder is
   upgraded when it is opened. It gains `positions.1`, a thousandth of the pages' size, `patches/`, up to a few hundred MiB,
   and the empty file `archive-begun`.
3. Run `tideline backup create` and `tideline backup verify`. In 0.1.0, an incremental backup counted as complete
   even if one that it builds on had lost an object, and log could go to an unmounted repository's mount point.
4. Load the new [alerts.yml](../docs/examples/alerts.yml). `TidelineNoNodeAnswers` needs one Prometheus job for each shard, with
   a name that begins with `tideline`.

Until every node runs the new version:

- Put none of the new SQL in a check, a default or an index. A node on 0.1.0 could then not take over.
- Do not run `node add` or `node replace`. They can write the setting `etcd_newcomer`, which 0.1.0 refuses.

Check your scripts and settings for these:

| Change | What to do |
|---|---|
| `redo_time` is 10 s by default, not 30 s | Nothing, or set it to keep the old value |
| `cache_size` includes the cache's bookkeeping, so it holds 1.7% fewer pages | Raise it if the data only just fitted |
| Scheduled backups, and `backup create` on real machines, run on a standby | Allow for that load there. `backup create --from NODE` chooses another node |
| `backup create --from` is refused while the shard has no primary | Retry once it has one |
| A restore keeps scratch files in the new data folder | Leave as much free space again as the pages take, or a long replay is slower |
| `node add` and `node replace` give a departed node's place in the shard's own etcd to the new node | Drop your `etcdctl member` steps, and [copy the new `shard.toml`](../docs/operations.md#add-remove-or-replace-a-node) to the other nodes |
| `recover-etcd` leaves out two or more nodes only with `--accept-data-loss` | Add the flag where you mean it |
| A statement that a switchover or a stop cuts short fails with `57P01`, not `57014` | [Retry it](../docs/clients.md#retrying-a-payment) |
| `sessions list` has the new state `waiting for a standby` | Expect it where a session used to show as idle |
| The systemd units can write outside `/var/lib/tideline` | Drop any `ReadWritePaths` override |
| Lost page writes are noticed only for pages that a node has read or written since the upgrade | To cover all pages at once, `resync` each node in turn |

To go back, note that 0.1.0 refuses an upgraded data folder. On one standby at a time, stop the node, move its data folder
away and start 0.1.0, which copies the data from the primary. Switch over before the last. The repository's format is unchanged,
but the schema must use none of the new SQL.
