# Journal

Why Tideline is as it is: each decision's problem, the options with their figures, and what failed. An entry tells of the commit that it
names. [The manual](../README.md#manual) and the `README.md` of each folder under `src/` tell today's design.

## Log and replication

| Entry | Decides |
|---|---|
| [Writing the log](log-writing.md) | How many writers share one order without a lock |
| [Shipping the log](log-shipping.md) | To ship groups while the primary still flushes them |
| [The sync set](sync-set.md) | Two synchronous standbys, of which either saves a write |
| [One sync for a commit](one-sync.md) | To save a write at three flushes or two marks, and when marks wait |
| [Confirming reads](confirming-reads.md) | How a primary proves cheaply, without a clock, that it still leads |
| [Routes](routes.md) | Two copies from the primary, and standbys that feed each other |
| [The mesh](mesh.md) | One copy in shares when links are full; late shares; the pace of catching up |
| [Flow control](flow-control.md) | To admit only what replay, checkpoints and the archive can carry |
| [Serve first](serve-first.md) | A returning node skips the log that it missed, and copies pages while it serves |
| [Edits first](edits-first.md) | It takes that log's edits in place of scattered pages, and so leaps after any absence |
| [Filling a gap](filling-a-gap.md) | Who sends the pages, at what pace, and large values as records |
| [A deadline for a rejoin](rejoin-deadline.md) | How far writes slow down for a standby that returns |
| [One feature level](feature-level.md) | When a shard may use new formats; tagged fields in messages |
| [Row notes](row-notes.md) | How changed rows get into the log for the stream of changes, and what that costs |
| [Replication slots](replication-slots.md) | Slots as rows, one reader for each, and keeping 0.4.0 out |
| [Subscriptions](subscriptions.md) | How another database's changes are copied, applied and confirmed |
| [Between shards](between-shards.md) | An outbox in place of two-phase commit, and what sending costs |
| [A slot's identity](slot-identity.md) | How a subscriber knows that a shard's slot continues the log that it followed |
| [Confirming at the commit](confirming-at-commit.md) | The busiest account with a standby 1 ms away |
| [Order on the links](order-on-links.md) | Commits first, then the archive and rejoins, then backups |

## Failover and repair

| Entry | Decides |
|---|---|
| [Electing a primary](failover.md) | Who runs an election, and when; no leases |
| [The gateway](gateway.md) | Why a commit stores the replies that a gateway lacks; what a move costs |
| [Either one back](either-one-back.md) | Why a restarted node may vouch for its log, if its machine ran on |
| [Commits in doubt](commits-in-doubt.md) | How `pg_xact_status` outlasts a failover, at no cost to those who do not ask |
| [Members](members.md) | Which process counts as a member, and what a repair may give up |
| [Keeping rivals apart](keeping-rivals-apart.md) | How an election stays safe, without a clock, when etcd goes back in time |
| [A forgotten newcomer](a-forgotten-newcomer.md) | Why a new member waits for an old witness, and when a repository counts as away |
| [Positions after a rollback](positions-after-a-rollback.md) | What becomes of each position that a node keeps without a timeline |
| [Limping](limping.md) | How to tell a slow primary from a loaded one |
| [Rejoin](rejoin.md) | To write only saved pages, so that most rewinds copy nothing |
| [The way back](way-back.md) | To take log at once, and weigh a catch-up by pages meanwhile |
| [A rejoin's intake](rejoin-intake.md) | Where a rejoin's time goes, and three changes to it |
| [A rejoin's pipeline](rejoin-pipeline.md) | What holds a rejoin back once receipts stay in the log |
| [Taking log in](taking-log-in.md) | Patch files read in waves, and fewer copies on a standby |
| [Summaries of versions](version-summaries.md) | To read and check page versions a block at a time |
| [What runs out](what-runs-out.md) | A rejoin's timeline, four trials that gained nothing, and why the top rate stops where it does |
| [Resuming a resync](resuming-a-resync.md) | A mark in the control file, and no empty pages on the link |
| [Vetting the upgrade](vetting-the-upgrade.md) | To check once, without an operator, what earlier releases left in folders and repositories |
| [Catching up on a saturated disk](catching-up-under-overload.md) | What share of the disk a returning node gets |
| [Comparing pages](compare.md) | How to compare nodes that are never at one position |
| [Copies of a primary](copies-of-a-primary.md) | What can show that a primary is a copy, or has lost its last log |
| [Mending](mending.md) | To look for bad pages in the background, and fetch just those |

## Pages and disks

| Entry | Decides |
|---|---|
| [Torn pages](torn-pages.md) | Physical redo, with no second copy of a page |
| [Lost writes](lost-writes.md) | A note of where each page was last written |
| [Checkpoints](checkpoints.md) | To write pages in file order, behind commits |
| [Patches](patches.md) | Checkpoints that store edits, not whole pages |
| [Pending edits](pending-edits.md) | One store for those edits, inside the cache |
| [Pages out of place](out-of-place.md) | Against writing pages in runs elsewhere: built, measured and removed |
| [Data larger than the cache](small-cache.md) | What held a small cache back |
| [Cold pages](cold-pages.md) | Fewer transfers for a payment that misses |
| [Writing in order](writing-in-order.md) | A primary that merges, and one price for frames, edits and stubs |
| [Patches by class](patches-by-class.md) | How a node serves while it reads tens of GB of edits |
| [Inserting without reading](leaf-stubs.md) | A stub for each leaf that is not in memory, against a buffer tree |
| [Eviction](eviction.md) | That whoever needs a frame turns the clock |
| [The disk's scheduler](disk-scheduler.md) | A window for bulk work, steered by the latency of commits |
| [Frames on a saturated disk](saturated-disk.md) | That reading ahead gives way while eviction is behind |
| [Returning space](returning-space.md) | How fast a dropped table's space returns |
| [Large values](large-values.md) | Two prototypes that write a value once, head to head: [to its page](value-in-page.md), or [to the log](value-in-log.md) |
| [Logged pages](logged-pages.md) | That a page which one record filled stays in that record |
| [Collecting kept log](collecting-kept-log.md) | How to find and free such records without a table of them |
| [Packed pages](packed-pages.md) | Compressed copies beneath the frames, with a share that follows the load |
| [One disk at peak](disk-at-peak.md) | Where its time goes, and why a backup of replaced values is slow |
| [Large values in order](values-in-order.md) | Page numbers that follow the log; who holds the disk rig's memory |
| [Collecting after a rejoin](collecting-after-rejoin.md) | To leave the disk to the missed log; what made the spikes of p99 |
| [Cheaper collecting](cheaper-collecting.md) | The roofline of copying; a parity in place of reading packs back; which files first |
| [Sharing a disk that has spells](disk-spells.md) | Why the rate swings; a share for the merger, and bad spells for the log |
| [Spare time](spare-time.md) | That bad spells limit writes; borrowing room before payers wait |
| [Slow spells](slow-spells.md) | That the collector sits out a disk's slow spell |
| [Stalls](stalls.md) | To free old log slowly |
| [Disk space](disk-space.md) | What a full disk refuses, and holes for free pages |

## Rows and SQL

| Entry | Decides |
|---|---|
| [The tree's pages](tree-layout.md) | No sibling links, and a layout whose edits log little |
| [Row versions](row-versions.md) | Where old versions and the status of transactions live |
| [Old snapshots](old-snapshots.md) | How a long scan outruns the writers |
| [Clean-up](clean-up.md) | To strip whole leaves, and make those who erase wait |
| [Parsing](sql-parsing.md) | To take syntax trees from libpg_query without serializing them |
| [The catalog](sql-catalog.md) | That a statement sees its snapshot's |
| [Planning](sql-planning.md) | Counts in the trees, and no stored statistics |
| [Values](values.md) | How numerics and expressions are held and evaluated |
| [Bulk writes](sql-bulk-writes.md) | To write many rows in batches |
| [Foreign keys](foreign-keys.md) | Shared row locks in memory, which log nothing |
| [SERIALIZABLE](serializable.md) | To check a writer's reads at its commit, so that payments queue and readers never fail |
| [Schema changes](online-ddl.md) | How to build an index while writes go on |
| [Old indexes in doubt](old-indexes-in-doubt.md) | What an upgrade does with indexes whose results it corrects |
| [Nested statements](nested-statements.md) | A frame for each statement, and listeners to changed rows |
| [Functions](functions.md) | PL/pgSQL's parser, rows as values, and functions in indexes |
| [Triggers](triggers.md) | One path for all writes, and one queue with the foreign keys |
| [Shutting a removed node out](removed-nodes.md) | Why certificates are revoked, and what that does to a node that returns |
| [Row security and the audit trail](rights-and-audit.md) | Where a policy is tested, and where the trail is kept |
| [Partitions](partitions.md) | One plan for all leaves that are alike, and a lock only on the table that is named |
| [Temporary tables](temporary-tables.md) | An ordinary, logged schema for each session |
| [Inverted indexes](inverted-indexes.md) | GIN as ordinary entries, and how arrays and rows are stored |
| [Notifications](notifications.md) | How `NOTIFY` delivers only what is saved |
| [Casing](unicode-casing.md) | To case text as in Unicode, by a rule that the shard stores |
| [The common functions](common-functions.md) | Rows as JSON without a row type, which captures are refused, and speed beside PostgreSQL |
| [Applications](applications.md) | To build what real frameworks send |
| [Frameworks and reports](frameworks-and-reports.md) | Django's and SQLAlchemy's tests; full joins, grouping sets and materialized views |

## Processor time

| Entry | Decides |
|---|---|
| [Client connections](client-connections.md) | A thread for each connection; reversed by the next |
| [Threads or tasks](threads-or-tasks.md) | Fibers on a worker for each processor |
| [Protocol and SQL](statement-processor-time.md) | Shared plans, shapes of simple queries, and looking ahead |
| [Below SQL](engine-processor-time.md) | Descents side by side, and fewer wake-ups; how to measure small gains |
| [A transaction as one unit](transaction-as-one-unit.md) | To remove shared counts and repeated snapshots; that instructions are the smaller part |
| [A guided build](profile-guided-build.md) | A profile for the package; no huge pages, and no link-time optimization |
| [The convoy on busy rows](row-convoy.md) | To leave row queues alone: there is no convoy with 64 clients, and no bounded waking gained |
| [Workers and cores](workers-and-cores.md) | To gather sessions on few workers; against pinning and the kernel's knobs |
| [What workers share](shared-between-workers.md) | The primary's profile on 32 cores, and each shared line's cost |
| [What limits the top rate](what-limits-the-top-rate.md) | That the memory rig waits for its standbys; sending from the ring; cheaper runs |
| [Flushes that somebody waits for](awaited-flushes.md) | One flush for a pipeline, and one conduit while that suffices; that priorities shorten commits and gain no rate |
| [Carrying the body check](carrying-the-body-check.md) | To take a page's check from its last edit, and not hash the page again |
| [Logins in turn](logins-in-turn.md) | A queue for TLS handshakes, and when a deserted session ends |
| [Transfers on a tmpfs](copies-on-tmpfs.md) | To copy on the calling thread |
| [Other schemas](other-ledgers.md) | Which costs the drill's workloads hid |

## Backup and restore

| Entry | Decides |
|---|---|
| [The repository](repository.md) | The archive's layout, and how to tell its end from a loss |
| [At full size](repository-at-full-size.md) | How the archive keeps pace on a slow S3, and listings stay short |
| [A grace before expiry](grace-before-expiry.md) | Why a copy of whole disks cannot be detected, and what limits the harm |
| [A backup's pace](backup-pace.md) | To back up on a standby, and give way on a primary |
| [A sorted restore](sorted-restore.md) | To replay by page, not through the cache |
| [The rollback's fence](rollback-fence.md) | Why a standby serves only with its primary's permission |
| [Leaps that suffice](leaps-that-suffice.md) | Why a sequence may wait for the archive, and which ones leap by 2^40 |
| [The list of breaks](list-of-breaks.md) | How the record lists losses and rollbacks, and where a timeline's number passed for its identity |
| [Rollback as a rewind](rollback-as-a-rewind.md) | That a standby stages the old pages, and one swap of the record decides |
| [Frames and runs](frames-and-runs.md) | Any page of any moment by ranged reads, and no light backups |
| [The archive beside runs](archive-beside-runs.md) | Why runs starved the archive and backups, and what they cost |
| [Absent pages](absent-pages.md) | How a node serves before it has its pages |
| [Reads beside a fill](reads-beside-a-fill.md) | To fetch absent pages together, and ahead of the filler |
| [Reading the past](reading-the-past.md) | How a moment is found among old versions, what a window costs, and how rows are salvaged |
| [A ceiling of the clock](clock-ceiling.md) | How a successor knows which times a crashed primary may have shown |
| [A second repository](second-repository.md) | An archiver for each, a copier for backups, and pins |
| [Backups that outlive the log](backups-that-outlive-the-log.md) | That their own log stays in the archive |
| [A shard that follows](a-shard-that-follows.md) | That every node replays the archive, and a promotion is a forced failover |
| [The old site](the-old-site.md) | The fence, a planned move, and the return by rewind |
| [The second site, again](sites-again.md) | How following and promotion keep to the rules of 0.6.0, and their figures |
| [A restore without barriers](restore-without-barriers.md) | One pool of threads; resuming; reusing a folder; short chains |

## Operating

| Entry | Decides |
|---|---|
| [The admin port](admin-port.md) | cpp-httplib over our own streams |
| [The shard's own etcd](local-etcd.md) | Client certificates from the first moment |
| [Many shards](many-shards.md) | Restarts in turn, dead shards, and new keys in three rounds |
| [Concerns](concerns.md) | That nodes judge their health, for `status` and alerts alike |
| [A short manual](short-manual.md) | What the manual keeps, and where the rest went |
| [Diagnosis](diagnosis.md) | How `status` finds what commits wait for, and rehearses the next fault |

## Checks and measurements

| Entry | Holds |
|---|---|
| [The torture run](torture.md) | The design of an independent checker, and its runs up to 0.3.0 |
| [Taking the features out](taking-the-features-out.md) | What 0.6.0 kept of the work after 0.5.0, and which entries describe code that is out |
| Changed tests of [0.6.0](changed-tests-0.6.0.md) and [0.7.0](changed-tests-0.7.0.md) | Whether each test that changed is as strict as before |
| [What the fixes of 0.6.0 cost](cost-of-0.6.0.md) | The drill and failovers, in turn with 0.5.0 |
| [Checks of 0.6.0](checks-0.6.0.md) | The scripts of the known bugs, and the tests that failed on the way |
| The promises of [the core](promises-of-the-core.md), [SQL](promises-of-sql.md) and [backups](promises-of-backups.md) | Where the manual promised too little or contradicted itself, and each outcome |
| Faults admitted [in fixes](admitted-in-fixes.md) and [in the journal](admitted-in-the-journal.md) | What became of each |
| [What older releases need](older-releases.md) | The full checks and upgrade steps of each release up to 0.6.0 |
| [The changelog's mending steps](mending-steps.md) | What they did to data that 0.5.0 had spoiled |
| [Loosened checks](loosened-checks.md) | A verdict on each, and the defences that still have no test |
| [The rigs on 0.6.0](rigs-0.6.0.md) | Every run at peak |
| [The soak](soak.md) | A node's memory over a long run |
| [The checks of 0.5.0](checks-0.5.0.md) | Its fault runs, and each failed one |
| [The rigs on 0.5.0](rigs-0.5.0.md) | Every run beside 0.4.0, and each target |
| [Trials of the stream](stream-trials.md) | Three consumers through 100 faults |
| [The checks of 0.4.0](checks-0.4.0.md) | Its fault runs, each failed one, and its figures beside those of 0.3.0 |
| [The outside scripts on 0.4.0](scripts-0.4.0.md) | Which of them do not pass, and why |
| [The leads of 0.3.0](leads.md) | What became of each suspected bug |
| [The simulation](simulation.md) | How whole real nodes run from a seed |
| [Removed defences](removed-defences.md) | Which test fails when each defence is taken out |
| [Tests side by side](tests-side-by-side.md) | Why `make test` has a worker for every three cores |
| [The time of CI](ci-time.md) | What the linter, the builds and the tests cost, and what was cut |
| [Samples in place of old programs](stored-samples.md) | How tests get the data of earlier releases without building them |
| [Where the time goes](where-the-time-goes.md) | Each phase of the main job beside its limit, and what the nodes wait for |
| [The account of a disk](disk-account.md) | Every byte and transfer of a payment, by cause |
| [The drill on 0.7.0](drill-0.7.0.md) | Every run in turn with 0.6.0, and the one that failed |
| [Full size on 0.7.0](full-size-0.7.0.md) | Every run in turn with 0.6.0, and each target |
| [The baseline of 0.6.0](baseline-0.6.0.md) | Each rig's runs, and how a rig keeps its primary on the disk |
| [The baseline](baseline.md) | `cb67008` against later versions |
| [Separate machines](separate-machines.md) | What limited the first runs with a machine for each node, and 0.7.0 there with a power loss |
| [Performance](performance-0.2.1.md) and [scale](scale-0.2.1.md) of 0.2.1 | That version's figures and targets |
| [Performance of 0.3.0](performance-0.3.0.md) | The same |

## Bugs

[`bugs/`](bugs/README.md) has a file for each bug or kind of bug, and an index. These tell of whole kinds that 0.3.0 shipped:

| Entry | Fault |
|---|---|
| [Free pages](bugs/free-pages.md) | A restore from an incremental brought a free page back alive |
| [Silence taken for absence](bugs/silence-taken-for-absence.md) | Commands that accept a loss gave up more than they had to |
| [The wrong repository](bugs/the-wrong-repository.md) | Log went to an old copy, and one node's settings expired all backups |
| [Single files](bugs/single-files.md) | One file that went back in time was believed |
| [Answers without proof](bugs/answers-without-proof.md) | A deposed primary gave stale answers |
| [Reports that were not so](bugs/reports-that-were-not-so.md) | Plans, listings and `status` said what a restore would not find |
| [Views, rights and depth](bugs/views-rights-and-depth.md) | Views changed their meaning, rights outlived a revoke, and stacks overflowed |
| [Linux and the protocol](bugs/linux-and-the-protocol.md) | Wrong beliefs about the kernel, OpenSSL and pipelines |
| [Work that held workers](bugs/work-that-held-workers.md) | Long statements neither yielded nor stopped |

[Kept pages](bugs/kept-pages.md) has those of resuming a restore and reusing a folder, which were found before 0.4.0.
