# Bugs

Each entry says who found it, how it showed, its cause, the fix, its test and its cost. The [known issues](../../docs/known-issues.md) are those still open.

- [The backlog of an attached table must fit its later bounds](a-backlog-must-fit-later-bounds.md)
- [A subscription skipped a backlog under an old name](a-backlog-under-an-old-name-was-skipped.md)
- [The clock of a backup's node decided a restore to a time](a-backups-clock-decided-a-restore.md)
- [A barred node held payments back](a-barred-node-held-payments-back.md)
- [A barred node was removed with the only other copy](a-barred-node-left-with-the-second-copy.md)
- [A row that a batch handed back had another partition's `tableoid`](a-batch-gave-a-row-another-tableoid.md)
- [A cascade failed before its child's trigger had run](a-cascade-failed-before-its-childs-trigger.md)
- [A catch-up left a crash many times `redo_distance` to replay](a-catch-up-outran-redo-distance.md)
- [A check kept the old default of an argument](a-check-kept-an-old-default-argument.md)
- [A clean stop removed a single node's only witness](a-clean-stop-removed-the-only-witness.md)
- [A clone copied a standby's wrong pages](a-clone-copied-a-wrong-standby.md)
- [A machine that is cloned with its memory passes for the original (open)](a-clone-with-its-memory.md)
- [`pause` or `node bar` made an old record look current](a-command-made-an-old-record-current.md)
- [A commit without a time passed for a forked log](a-commit-without-a-time-passed-for-a-fork.md)
- [A concurrent build of an index failed beside `VACUUM FULL`](a-concurrent-build-failed-beside-vacuum-full.md)
- [A condition outside an `EXCEPT` was tested before it](a-condition-ran-before-except.md)
- [A copy of a shard could take over the second repository](a-copy-took-the-second.md)
- [A count that went into an old copy made it the repository](a-count-went-into-an-old-copy.md)
- [A crash left no trace in the log](a-crash-left-no-trace.md)
- [A standby that was cut off outlived a rollback](a-cut-off-standby-outlived-a-rollback.md)
- [A default partition took a newer sibling's row](a-default-partition-took-a-siblings-row.md)
- [A deferred key was checked in the turn of its row's first write](a-deferred-key-was-checked-too-early.md)
- [A deferred replica trigger stopped a truncation](a-deferred-replica-trigger-stopped-a-truncation.md)
- [A `DO` ended the transaction of a procedure in SQL](a-do-ended-a-procedure-in-sql.md)
- [A domain's check could not use some composite types](a-domain-could-not-use-some-composite-types.md)
- [A dump fails after a rollback past `MAXVALUE`](a-dump-fails-past-maxvalue.md)
- [`pg_dump -C` after `REVOKE TEMPORARY` does not load into a shard](a-dump-with-create-does-not-load.md)
- [A failed rollback left a primary that could not write to etcd without clients](a-failed-rollback-stranded-the-primary.md)
- [A rollback that had failed took effect](a-failed-rollback-took-effect.md)
- [A write that failed had returned rows](a-failed-write-returned-rows.md)
- [A failover between the parts of a first copy stopped it](a-failover-between-parts-stopped-a-first-copy.md)
- [A far standby added up to 32 seconds to a failover](a-far-standby-slowed-a-failover.md)
- [A fault run called a slow shard stuck](a-fault-run-called-a-slow-shard-stuck.md)
- [0.5.0 changed the function of an index that it could not parse](a-fence-hid-an-indexs-function.md)
- [`t.f` for `f(t)` gives `42703`](a-field-and-a-function-do-not-pass-for-each-other.md)
- [A filtered commit silenced its stream](a-filtered-commit-silenced-its-stream.md)
- [A finished call to a folder counted as abandoned](a-finished-call-counted-as-abandoned.md)
- [A first copy hung the PostgreSQL that it moved from](a-first-copy-hung-its-publisher.md)
- [A first copy needed the right to every column](a-first-copy-needed-every-column.md)
- [A first copy took a third connection for replication](a-first-copy-took-a-third-sender.md)
- [A first machine forgot that its shard had grown](a-first-machine-forgot-its-standbys.md)
- [The first node of a shard with standbys needed a folder for marks](a-first-node-needed-a-mark.md)
- [A first standby served while writes were saved on one disk](a-first-standby-served-beside-one-disk.md)
- [A change of members that every witness has forgotten](a-forgotten-change-of-members.md)
- [A fresh copy of the repository passed for it](a-fresh-copy-of-the-repository.md)
- [A node with a full disk freed its log, and then took an old copy of the repository](a-full-disk-forgot-the-count.md)
- [A full etcd kept a restarted standby from serving](a-full-etcd-kept-a-standby-from-serving.md)
- [A lagging standby with a full disk holds an election up (open)](a-full-standby-holds-an-election-up.md)
- [A generated column was filled from the previous row](a-generated-column-read-the-previous-row.md)
- [A procedure that had committed got an error that invites a retry](a-half-committed-call-invited-a-retry.md)
- [`WHEN OTHERS` caught the engine's own refusal](a-handler-caught-the-engines-refusal.md)
- [A first copy that began again fired a younger trigger](a-healing-copy-fired-a-younger-trigger.md)
- [A helper of a backup sometimes got no share](a-helper-without-a-share.md)
- [A commit that PostgreSQL still hid made a table look unpublished](a-hidden-commit-made-a-table-look-unpublished.md)
- [A huge commit's triggers stopped a subscription](a-huge-commits-triggers-stopped-a-subscription.md)
- [A joined update outgrew memory](a-joined-update-outgrew-memory.md)
- [A kept backup of an abandoned history still failed verification](a-kept-backup-still-failed-verification.md)
- [A key that cannot delete left its leases standing](a-key-without-delete-left-leases.md)
- [A change without a key took a row that differed in trailing spaces](a-keyless-change-ignored-trailing-spaces.md)
- [A foreign key's action on partitions deleted children, or gave them to another parent](a-keys-action-went-wrong-on-partitions.md)
- [A publisher's lagging standby hid a slot that had moved on](a-lagging-standby-hid-a-moved-slot.md)
- [A primary that had lost everything else could not go on](a-last-primary-could-not-give-up-its-witnesses.md)
- [A late acknowledgement revived a deposed primary](a-late-answer-revived-a-primary.md)
- [A removal that landed late excused an older disk](a-late-removal-excused-an-older-disk.md)
- [A late volume ruined a rollback that was under way](a-late-volume-ruined-a-rollback.md)
- [A region that was left out acknowledged writes](a-left-out-region-took-writes.md)
- [`LOCK` of one partition holds up statements through its parent](a-locked-partition-holds-up-its-siblings.md)
- [An accepted loss or a restore forgot younger slots](a-loss-or-a-restore-forgot-younger-slots.md)
- [A lost answer stops PostgreSQL's first copy](a-lost-answer-stops-postgresqls-first-copy.md)
- [A single node whose marks were gone led on an older folder](a-missing-mark-passed-for-none.md)
- [A mistyped `backup verify --to-name` condemned all incrementals](a-mistyped-verification.md)
- [A restore point in lost log made its name mean an earlier one](a-name-in-lost-log.md)
- [A new monitor token stopped payments behind HAProxy](a-new-monitor-token-stopped-payments.md)
- [A new node let the others delete log that only a stale copy had](a-new-node-skipped-unseen-log.md)
- [A new primary dropped a live session's temporary table](a-new-primary-dropped-a-live-temporary-table.md)
- [A new publication shut every client out of the nodes of 0.5.0](a-new-publication-shut-old-nodes.md)
- [A new role could see and stop the sessions of a dropped namesake](a-new-role-reached-its-namesakes-sessions.md)
- [A newer function keeps 0.4.0 from writing a table](a-newer-function-stops-0.4.0.md)
- [A partition key changed its meaning in the upgrade](a-partition-key-changed-its-meaning.md)
- [A partition lost its own `NOT NULL`](a-partition-lost-its-own-not-null.md)
- [A partition's key was matched as a whole row](a-partitions-key-was-matched-as-a-whole-row.md)
- [A plain role cannot publish several busy tables at once](a-plain-role-cannot-publish-busy-tables.md)
- [A test's probe of etcd met half an answer](a-probe-of-etcd-met-half-an-answer.md)
- [A subscription did not notice a publisher that went back on its timeline](a-publisher-went-back-on-its-timeline.md)
- [A subscriber kept commits that its publisher had lost](a-publishers-failover-went-unnoticed.md)
- [At `REPEATABLE READ`, a qualified name gives `40001` for a newer namesake](a-qualified-name-meets-a-newer-namesake.md)
- [A quick restart of etcd went unnoted for ten seconds](a-quick-restart-of-etcd-went-unnoted.md)
- [The history window loses the quiet time before a change of primary (open)](a-quiet-spell-is-lost-at-a-change-of-primary.md)
- [After recover-etcd, the election waited for a repository that was declared lost](a-recovered-etcd-waited-for-a-lost-second.md)
- [A recovery of etcd that had counted reported a conflict](a-recovery-that-counted-reported-a-conflict.md)
- [A refusal hid the cast `timestamptz(x)`](a-refusal-hid-a-cast.md)
- [A refused certificate still cut etcd off](a-refused-certificate-cut-etcd-off.md)
- [A refused `restore --reuse` grows the folder that it "left as it is"](a-refused-restore-grows-its-folder.md)
- [The removal that status advised let an election pass over saved writes](a-removal-ended-an-elections-doubt.md)
- [A removal without a primary left no mark](a-removal-without-a-primary-left-no-mark.md)
- [A replaced table got no more changes](a-replaced-table-left-its-subscription.md)
- [A replaced trigger stayed disabled in partitions](a-replaced-trigger-stayed-off-in-partitions.md)
- [A replacement's member of etcd was never noted](a-replacements-etcd-was-never-noted.md)
- [`restore --reuse` refused for room that it did not need](a-restore-counted-holes-as-pages.md)
- [`restore --reuse` gave a sound folder up, and then found no room](a-restore-gave-up-a-folder-without-room.md)
- [`restore-point` succeeded for a point that only a stale copy had](a-restore-point-in-a-stale-copy.md)
- [A `restore --reuse` that fitted gave the folder up and found the disk full](a-restore-that-fitted-filled-its-disk.md)
- [A standby that began as a restore brought dropped slots back](a-restored-standby-brought-slots-back.md)
- [A resync began on a disk that was full of replayed log](a-resync-began-on-a-disk-full-of-log.md)
- [A resync copied its pages from another wrong standby](a-resync-copied-from-another-wrong-standby.md)
- [A resync filled the disk of a node whose kept files were cut short](a-resync-did-not-mend-kept-files.md)
- [A resync kept a segment with a damaged header](a-resync-kept-a-damaged-header.md)
- [A resync missed damage to log that was still in memory](a-resync-trusted-log-in-memory.md)
- [A role without rights could write, and finish an upgrade](a-role-without-rights-could-write.md)
- [A rollback to before a subscription's first start hid a gap](a-rollback-before-a-subscriptions-first-start.md)
- [After a rollback, a returning node's lost numbers were given again](a-rollback-hid-lost-numbers.md)
- [A rollback sought its target in an old copy of the repository](a-rollback-planned-on-an-old-copy.md)
- [After a rollback to a restored folder, the other nodes resync](a-rollback-to-a-folder-costs-a-resync.md)
- [After a rollback, writes waited for another node's resync](a-rollback-waited-for-a-whole-resync.md)
- [Between one member and two, an older folder led](a-second-member-hid-an-older-folder.md)
- [After a second rollback, the given-up time was answered](a-second-rollback-left-the-past-readable.md)
- [A second update of a child did not hold its parent](a-second-update-did-not-hold-the-parent.md)
- [A set-returning function ran once for each column](a-set-function-ran-once-for-each-column.md)
- [A set-returning call in an unused field adds rows](a-set-in-an-unused-field-adds-rows.md)
- [A set-returning call that PostgreSQL folds away adds rows](a-set-that-postgresql-folds-away-adds-rows.md)
- [A setting for each row outgrew memory](a-setting-for-each-row-outgrew-memory.md)
- [A single node's disk takes its last writes with it](a-single-nodes-disk-takes-its-last-writes.md)
- [A slot that was made again passed for the old one](a-slot-made-again-passed-for-the-old.md)
- [A slow clock hid the times that a rollback gave up](a-slow-clock-shortened-what-a-rollback-gave-up.md)
- [A slow repository hid that a single node had grown](a-slow-repository-hid-a-shards-growth.md)
- [A stale check of a deferred key superseded a later write's](a-stale-check-superseded-a-later-one.md)
- [A stale host hid a published table from a subscriber](a-stale-host-hid-a-published-table.md)
- [A stall hid part of a step of the clock](a-stall-hid-part-of-a-step-of-the-clock.md)
- [A stall of the watcher passed for the silence of the watched](a-stall-passed-for-silence.md)
- [A stalled archive hid a consumer's confirmations](a-stalled-archive-hid-confirmations.md)
- [A standby without etcd missed a rollback that a newcomer led](a-standby-missed-a-newcomers-rollback.md)
- [A standby without etcd blocked a second change of primary](a-standby-without-etcd-blocked-a-second-election.md)
- [A standby without etcd showed payments that were undone across a failover](a-standby-without-etcd-missed-a-rollback-across-a-failover.md)
- [A stored test of a composite for NULL became one of its fields](a-stored-null-test-changed-its-meaning.md)
- [Any answer with status 200 counted as a stored object](a-strangers-200.md)
- [A stuck subscription showed as streaming](a-stuck-subscription-showed-as-streaming.md)
- [A subscription passed over commits that its publication did not cover](a-subscription-passed-over-a-missing-publication.md)
- [A successor whose clock was behind showed later commits](a-successors-clock-showed-later-commits.md)
- [A swapped repository left a span that nothing restored](a-swapped-repository-left-a-span.md)
- [The owner of a subscribed table became a superuser](a-table-owner-became-superuser-through-a-subscription.md)
- [A test dropped a publication under a stream that had yet to end](a-test-dropped-a-publication-under-a-stream.md)
- [A test of object lock failed once](a-test-of-object-lock-failed-once.md)
- [A torture run lost its session while it made the ledger](a-torture-run-lost-its-session-in-its-set-up.md)
- [A trigger changed the partitions that a cascade was writing](a-trigger-changed-partitions-during-a-cascade.md)
- [A truncation during a first copy stopped the subscription](a-truncation-stopped-a-first-copy.md)
- [A subscription's truncation undid `SET CONSTRAINTS`](a-truncation-undid-set-constraints.md)
- [`timestamptz(x, 3)` gives `42883`](a-type-called-with-a-precision.md)
- [A very long timeout overflowed](a-very-long-timeout-overflowed.md)
- [A view's text called a later overload, or had a constant rounded](a-views-text-was-bound-anew.md)
- [A time of day in a view killed the nodes of 0.4.0](a-views-time-of-day-killed-old-nodes.md)
- [A waiting node refused the failover that it advised](a-waiting-node-refused-the-advised-failover.md)
- [A rollback that had waited for its answer undid another](a-waiting-rollback-undid-another.md)
- [A whole row passes for a partition's key](a-whole-row-passes-for-a-partitions-key.md)
- [`node replace` broke a settings file with a wrapped list](a-wrapped-setting-was-cut-in-two.md)
- [A repository misjudged abandoned histories that it held only in part](abandoned-histories-that-a-repository-lacks.md)
- [After an accepted loss, sequences gave numbers again](accepted-loss-repeated-numbers.md)
- [No election followed a loss that was accepted](accepted-loss-was-doubted.md)
- [A node that was added later led without the second repository](added-node-lacked-the-second.md)
- [`node add` of a member that was down dropped that one's own settings](adding-a-member-again-dropped-its-settings.md)
- [Advice about expired log could not be followed](advice-about-expired-log.md)
- [At REPEATABLE READ, pg_advisory_unlock answered without a proof](advisory-unlock-had-no-proof.md)
- [A leaf whose neighbour could not be read stopped all clean-up](an-absent-neighbour-stopped-all-clean-up.md)
- [The states of a user's aggregate had no budget](an-aggregates-states-had-no-budget.md)
- [An attached table's backlog breaks its bounds](an-attached-tables-backlog-breaks-its-bounds.md)
- [An election waited for a standby's replay](an-election-waited-for-a-standbys-replay.md)
- [What an index's function gave could change](an-indexs-function-changed-under-it.md)
- [A view of 0.4.0 that groups by a domain's cast does not load](an-old-view-that-groups-by-a-cast-does-not-load.md)
- [An older etcd passed for damage on the node's disk](an-older-etcd-passed-for-damage.md)
- [A body that names an unknown condition leaks a block](an-unknown-condition-leaks-a-block.md)
- [An upgrade doubled the rows of an attached table](an-upgrade-doubled-an-attached-table.md)
- [A verification of an abandoned history cleared a failure of the present one](another-history-cleared-a-failure.md)
- [Answers that left without their proof](answers-without-proof.md)
- [Any role could hold up every change of roles](any-role-held-up-role-changes.md)
- [The archive's delay began anew after a restart](archive-delay-began-at-the-election.md)
- [An archive tier of Intelligent-Tiering passed for restorable](archive-tier-passed-for-restorable.md)
- [What an abandoned history had archived counted for the new one](archived-mark-outlived-its-history.md)
- [A test's fault action ran on after the test had ended](armed-fault-outlived-by-its-action.md)
- [An array was taken for a key to read ahead (already mended)](array-taken-for-a-key.md)
- [asyncpg could not send a composite value that holds another](asyncpg-could-not-send-nested-rows.md)
- [`ATTACH` let rows change under `SHARE` and `ACCESS EXCLUSIVE`](attach-slipped-past-table-locks.md)
- [Found by the audit](audit.md)
- [`backup create` failed while the first repository was away, beside a second](backup-by-hand-ignored-the-second.md)
- [`backup create` gave up on the first node that it chose](backup-create-gave-up-on-its-first-node.md)
- [A backup failed on a history that the nodes were about to put back](backup-did-not-wait-for-a-history.md)
- [`backup create --json` could print only two fields](backup-entry-was-short.md)
- [Two backups had one id, and could mix their pieces](backup-id-came-twice.md)
- [A backup that was carried on after a rollback did not restore](backup-outlived-a-rollback.md)
- [A backup trusted a deposed primary](backup-trusted-a-deposed-primary.md)
- [The backups of a spoiled standby outlasted the changelog's steps](backups-of-a-spoiled-standby-stayed-wrong.md)
- [A long archive interval or a slow clock failed a backup](backups-that-failed-needlessly.md)
- [`WHEN OTHERS` missed errors that PostgreSQL catches](bad-input-passed-for-a-refusal.md)
- [A large UPDATE drew twice from a sequence](batch-drew-twice.md)
- [A batch of short statements ignored a cancel, and committed](batch-ignored-cancels.md)
- [A binary row named a domain's base type](binary-row-named-a-base-type.md)
- [Blank pages filled the disk of a node that had missed a rollback](blank-pages-filled-a-rewinding-disk.md)
- [Both control files could go back in time unnoticed](both-control-files-went-back.md)
- [`discarded` named another table for a commit that it listed in brief](brief-list-named-another-table.md)
- [A deposed primary took an answer from its buffer for proof that it still led](buffered-answer-mended-the-watch.md)
- [Incrementals built on a backup whose damage was known](building-on-a-damaged-backup.md)
- [Bulk updates outran clean-up](bulk-updates-outran-clean-up.md)
- [A slow link carried the same log again and again](burst-on-a-slow-link.md)
- [A scheduled backup began again when it was cancelled](cancelled-backup-began-again.md)
- [One CREATE TABLE stalled every node](catalog-evaluated-expressions.md)
- [A change of a table loaded the catalog for each partition](change-loaded-the-catalog-for-each-partition.md)
- [Clean-up filled every disk](clean-up-filled-the-disk.md)
- [A lost disk could not be cloned onto an equal one](clone-did-not-fit-an-equal-disk.md)
- [An election waited for an operator, though no saved write was lost with the primary's disk](closed-primary-lost-its-disk.md)
- [`cluster up` refused a data folder with a mounted log](cluster-up-refused-a-prepared-folder.md)
- [Commands knew a repository only by its URL](commands-knew-a-repository-by-its-url.md)
- [Three commands could each leave one whole copy](commands-left-one-whole-copy.md)
- [Nothing guarded the second copy during an upgrade](commands-trusted-an-older-primary.md)
- [A payment committed after its client was told that nothing was in doubt](commit-after-08006.md)
- [A commit was sent again past its own position](commit-sent-past-its-position.md)
- [A condition is evaluated on other rows than in PostgreSQL](conditions-on-other-rows.md)
- [Confirmations went unheard behind a backlog](confirmations-unheard-behind-backlog.md)
- [A consumer that names no position gets confirmed commits again](confirmed-commits-come-again.md)
- [Consumers of changes had no budget](consumers-had-no-budget.md)
- [A copied shard, expiry and a stepped clock (0.2.1)](copies-expiry-and-clocks.md)
- [Three kinds of copy still passed for a restart of the original](copies-that-passed-for-a-restart.md)
- [A stray copy of a single node elected itself](copy-of-a-single-node-led.md)
- [A copy of a shard's whole disks expired the original's backups](copy-of-whole-disks-expired-backups.md)
- [A copy that ran while the original was down took over the repository](copy-passed-for-a-stopped-original.md)
- [A copy of machines with their memory expires the original's backups](copy-with-memory-expires-backups.md)
- [A cursor on a standby failed when a migration dropped its enum](cursor-lost-its-enum.md)
- [An interrupted expiry left old versions in a bucket for good](cut-expiry-left-old-versions.md)
- [A cut listing of versions brought expired objects back](cut-listing-of-versions.md)
- [A cut-off standby held its consumers](cut-off-standby-held-consumers.md)
- [Spaces that a column had cut stopped a subscription](cut-spaces-stopped-a-subscription.md)
- [Damage that `compare` found stayed, and damaged patches were not found](damage-that-compare-found.md)
- [Damage in the last flush passed for a torn write](damaged-last-flush-passed-for-torn.md)
- [A damaged report let an older "passed" stand](damaged-report-was-skipped.md)
- [A database name that was not UTF-8 got into tables](database-name-was-not-text.md)
- [COPY did not warn of ambiguous dates once a SET DateStyle was undone](date-order-stayed-chosen.md)
- [Waiting DDL held payments up for longer and longer](ddl-patience-had-no-cap.md)
- [DDL that waited for its second lock stopped payments](ddl-waited-with-a-lock.md)
- [A dead node's hold on the log passed to another](dead-nodes-hold-passed-on.md)
- [The leader of a dead rollback claimed the repository](dead-rollback-claimed-the-repository.md)
- [A parameter in a `DECLARE` was taken for a table](declaration-was-taken-for-a-table.md)
- [A deferred check had an outdated `lock_timeout`](deferred-check-had-an-old-lock-timeout.md)
- [Deferred checks outgrew memory at the commit](deferred-checks-outgrew-memory.md)
- [A deleted key stayed in new backups](deleted-key-stayed-as-a-fence.md)
- [A demoted superuser's waiting statement still ran](demoted-superuser-went-on.md)
- [An expiry that S3 denied was not reported](denied-expiry-was-silent.md)
- [Following a deposed primary cleared a machine on an older disk](deposed-primary-cleared-an-older-disk.md)
- [A deposed primary honoured a revoked right, and a lost advisory lock](deposed-primary-honoured-a-revoked-right.md)
- [Describe took the transaction's snapshot](describe-took-the-snapshot.md)
- [A crash in detaching a thread](detached-threads.md)
- [Discarded commits had no table or keys after a rewrite](discarded-lost-keys-after-a-rewrite.md)
- [A domain's new check failed beside an unrelated drop](domain-met-an-unrelated-drop.md)
- [A parameter that was declared as a domain was not rounded](domain-parameter-was-not-rounded.md)
- [After ADD COLUMN, drivers failed every read until they reconnected](drivers-did-not-prepare-again.md)
- [A snapshot that had outlived a tree got `42704`](dropped-tree-gave-42704.md)
- [A rewind's dry run passed where the rewind failed](dry-run-of-a-rewind.md)
- [Dumps with a domain over an enum, or with a sequence of another owner, did not load](dump-of-a-domain-over-an-enum.md)
- [`pg_dump --create` omitted a grant](dump-omitted-database-grant.md)
- [A dump with a partitioned identity index did not load](dump-with-identity-index-did-not-load.md)
- [Definitions that gave a dump that does not load](dumps-that-did-not-load.md)
- [A condition had its effect on rows that a cheaper one leaves out](effect-before-a-cheaper-condition.md)
- [Sequences were drawn from in another order than in PostgreSQL](effects-in-another-order.md)
- [Calls with effects ran too often in joins and subqueries](effects-ran-for-each-joined-row.md)
- [Elections looped beside a resyncing partner, slow syncs or a slow archive](elections-looped-beside-slow-work.md)
- [Three elections never ended, though all that was saved was at hand](elections-that-had-all-they-needed.md)
- [A pulse claimed log of an empty archive](empty-archive-was-claimed.md)
- [Two empty members of etcd waited for each other](empty-etcd-waited-for-its-newcomer.md)
- [An older disk took etcd back to an empty sync set, and writes were passed over](empty-sync-set-needed-no-notice.md)
- [A standby whose certificate had ended stayed synchronous](ended-certificate-saved-writes.md)
- [A statement that had long ended timed out at Sync](ended-statement-timed-out.md)
- [Of two equal grouping keys, expressions read the wrong one](equal-outputs-in-grouping-sets.md)
- [Nodes took etcd's members from settings that were out of date](etcd-host-missing-from-settings.md)
- [An older disk lost archived writes where a machine of etcd was no member](etcd-host-that-was-no-member.md)
- [One older disk lost a saved write, although most of etcd had run on](etcd-ran-on-but-was-outvoted.md)
- [A snapshot of etcd passed over writes while the archive was away](etcd-snapshot-with-the-archive-away.md)
- [etcd went back within five seconds, and nobody noticed](etcd-went-back-within-five-seconds.md)
- [The Java and Go examples destroyed money that an account paid to itself](examples-destroyed-money.md)
- [The manual's examples hung on silent nodes](examples-hung-on-silent-nodes.md)
- [The manual's examples paid an account that did not exist](examples-paid-nobody.md)
- [EXCLUSIVE mode did not keep a key's check out](exclusive-mode-let-key-checks-pass.md)
- [Expiry by hand removed monthly backups](expiry-by-hand-missed-settings.md)
- [After a deep rollback, new log counted as expired](expiry-cut-had-no-timeline.md)
- [Expiry made a clock that had fallen behind pass for one that was put right](expiry-excused-a-step-of-the-clock.md)
- [`backup expire --repo` missed what every node's file asked for](expiry-from-afar-missed-the-files.md)
- [Expiry deleted a backup after one bad answer](expiry-on-one-bad-answer.md)
- [An expiry during a rollback removed the only backup of the new history](expiry-took-a-rollbacks-backup.md)
- [Expiry deleted whatever lay under `backups/`](expiry-took-others-files.md)
- [Expiry took a missing pulse for no replica](expiry-without-a-pulse.md)
- [Expiry's mark hid whole backups in a copy of the repository](expirys-mark-hid-backups-in-a-copy.md)
- [Failed backups kept a repository full](failed-backups-filled-the-repository.md)
- [The election after a failed forced failover left archived writes out](failed-forced-failover-dropped-the-archive.md)
- [Making folders turned an I/O error into "no such file"](failed-stat-in-making-folders.md)
- [A failover or a restart waited for a whole copy](failover-waited-for-a-copy.md)
- [`compare` named sound pages after a write that a full disk cut short](false-damage-on-a-full-disk.md)
- [An election took far members for silent ones](far-members-passed-for-silent.md)
- [A synchronous standby 230 ms away blocked every election](far-standby-blocked-elections.md)
- [A saved payment was answered with 57P01](farewell-passed-for-a-refusal.md)
- [`FETCH` could not be prepared before its cursor](fetch-could-not-be-prepared-first.md)
- [A final slash put etcd's data inside the data folder](final-slash-put-etcd-in-the-data-folder.md)
- [A slot's first copy read the past](first-copy-read-the-past.md)
- [A first copy waited for a paused publisher](first-copy-waited-for-paused-publisher.md)
- [A first copy with triggers never ended](first-copy-with-triggers-never-ended.md)
- [A killed expiry left the versions of its first removal](first-removal-left-its-versions.md)
- [The forced failover of a copy claims the repository of a silent original](forced-failover-of-a-copy-claims.md)
- [A forced failover read the wrong history of the archive, or too little of it](forced-failover-read-the-wrong-archive.md)
- [A forced failover undid a rollback](forced-failover-undid-a-rollback.md)
- [A former owner kept its rights](former-owner-kept-rights.md)
- [A free page came back alive](free-pages.md)
- [A start on a full disk dropped the digests of page versions](full-disk-dropped-the-version-digests.md)
- [A nearly full disk refused to drop a table with a foreign key](full-disk-refused-drop-of-child.md)
- [An enum with 100,000 labels could not rename one](full-enum-could-not-rename.md)
- [A full log forgot confirmations](full-log-forgot-confirmations.md)
- [A node with a full disk could not elect or rejoin, and was made primary](full-nodes-and-the-role.md)
- [A shard that was full of data refused what would make room](full-of-data.md)
- [A primary with a nearly full disk kept its role, and refused writes](full-primary-kept-its-role.md)
- [A function in SQL ran past its caller's `LIMIT`](function-ran-past-its-limit.md)
- [`GRANT TRIGGER` stored nothing](grant-of-trigger-stored-nothing.md)
- [Grouping keys went unrecognised, so subtotals lost their labels or vanished](grouping-keys-went-unrecognised.md)
- [While its first standby joined, a node led on an older folder on another machine](growing-shard-led-on-an-older-folder.md)
- [A test left the growth of the page files to chance](growth-left-to-chance.md)
- [A half-built index made a row impossible to correct](half-built-index-held-rows.md)
- [Faults that an operator met in 0.2.1 (6eb3df9)](healthy-but-not.md)
- [One older disk lost saved writes, because every node on a machine of etcd answered](heard-node-spoke-for-its-etcd.md)
- [The history outgrew the control file](history-outgrew-the-control-file.md)
- [The history window had holes under heavy writes](history-window-had-holes.md)
- [A standby whose mount hung held a backup up for ten minutes](hung-helper-held-a-backup-up.md)
- [A hung mount on one standby stopped backups and copies in silence](hung-mount-stopped-backups.md)
- [An identity gave a value twice after a rolled-back `SET GENERATED`](identity-gave-a-value-twice.md)
- [Idle plans each kept a whole catalog](idle-plans-kept-catalogs.md)
- [Idle sessions kept a catalog each](idle-sessions-kept-a-catalog-each.md)
- [Idle sessions kept their stacks](idle-sessions-kept-their-stacks.md)
- [The idle timeout ended a session that had only prepared a statement](idle-timeout-after-prepare.md)
- [Two more ways in which an incremental could lack pages](incrementals-that-passed-for-exact.md)
- [An index's keys depended on the session that wrote them](index-followed-the-session.md)
- [A parameter without a type did not take its domain](inferred-domain-was-ignored.md)
- [`init` froze credentials that were to be renewed](init-froze-renewed-credentials.md)
- [`backup init` lost its guard in the restart that upgrades](init-guard-needed-a-note.md)
- [An interrupted expiry of 0.4.0 leaves broken backups](interrupted-expiry-of-0.4.0.md)
- [An interrupted rewind became a resync](interrupted-rewind-became-resync.md)
- [JDBC's `CallableStatement` failed](jdbc-calls-failed.md)
- [JSON could be built deeper than it can be read, and then killed the node](json-was-built-past-its-depth.md)
- [The log dropped the segments that a flush was waiting for](keeper-dropped-needed-segments.md)
- [A kept file that was moved away, and put back](kept-file-moved-away.md)
- [What a restore kept, and should not have](kept-pages.md)
- [`FOR KEY SHARE` returned a row that its transaction had updated since](key-share-returned-an-own-update.md)
- [Nodes deleted log that no repository could give back](known-gap-let-log-go.md)
- [A renamed label kept its old name](label-kept-its-old-name.md)
- [A lagging standby grew every node's pages, or failed its queries](lag-cost-pages-or-queries.md)
- [Large packets were lost only on the standbys' connections](large-packets-on-the-standbys-connections.md)
- [A role that may write nothing cannot fill a large temporary table](large-temporary-table-is-refused.md)
- [The command of 0.5.0 cannot release a backup that 0.6.0 has kept](last-release-cannot-release.md)
- [A late mount, or a failed `stat`, deleted the log](late-mount-deleted-the-log.md)
- [A late volume for `log/` or `pages/` hid saved writes](late-volume-for-log-or-pages.md)
- [A later edit of a node's file did not win over `settings set`](later-edit-of-a-setting-lost.md)
- [Leads on answers and rights](leads-on-answers.md)
- [Leads on roles](leads-on-roles.md)
- [A slot's lease vouched for another history](lease-vouched-for-another-history.md)
- [A backup that 0.5.0 had expired was listed again](leftover-mark-listed-its-backup.md)
- [A primary whose link dropped large packets kept its role](link-dropped-large-packets.md)
- [What Linux, OpenSSL and the protocol really do](linux-and-the-protocol.md)
- [A list of rows in `IN` was refused](list-of-rows-was-refused.md)
- [Listening again lost notifications](listening-again-lost-notifications.md)
- [A literal `AT TIME ZONE 'IST'` was hours off](literal-ignored-the-session.md)
- [A load into many partitions ran out of memory](load-into-many-partitions-ran-out-of-memory.md)
- [A long queue for a table woke all at once, and payments waited behind it](lock-queue-woke-all-at-once.md)
- [A lock request that lets others pass could deadlock with them](lock-that-lets-pass-deadlocks.md)
- [A locking read that had waited mixed old and new versions](locking-read-mixed-versions.md)
- [A condition outside a locking subquery did not limit its locks](locking-subquery-locked-every-row.md)
- [FOR UPDATE of very many updated rows held up children of other rows](locks-after-updates-share-the-table.md)
- [`tideline log` named the wrong table after a rollback](log-borrowed-todays-names.md)
- [The log command claimed to have searched log that had expired](log-claimed-expired-log.md)
- [`tideline log` forgot a table that was rewritten](log-forgot-a-rewritten-table.md)
- [`tideline log --table` denied a change of the table's definition, and its former name](log-missed-ddl-and-former-names.md)
- [The log command found no commit of a partitioned table](log-missed-partitions.md)
- [A standby stored log and a manifest in a copy that the primary knew to be stale](log-went-into-a-stale-copy.md)
- [A login that could not allocate the catalog ended the node](login-without-memory.md)
- [`to_timestamp` and `to_jsonb` outlasted a timeout](long-conversions-outlasted-a-timeout.md)
- [A long lpad held its worker](long-padding-held-its-worker.md)
- [A forced failover passed over log that only the second repository had](longer-second-was-passed-over.md)
- [A procedure's loop read ahead under a handler](loop-read-ahead-under-a-handler.md)
- [One lost or older disk took the shard's own etcd back](lost-disk-took-etcd-back.md)
- [A lost `history` object and a new primary stopped archiving for good](lost-history-stopped-archiving.md)
- [A lost kept backup passed for a cold one](lost-kept-backup-passed-for-cold.md)
- [A lost file of large values went unnoticed, and its resync filled the disk](lost-kept-files-went-unnoticed.md)
- [A lost landmark made a name mean another point](lost-landmarks.md)
- [A stale page passed for current](lost-notes-and-stale-pages.md)
- [The numbers of lost log slipped through in three more ways](lost-numbers-slipped-through.md)
- [Two lost synchronous standbys could not be removed](lost-standbys-could-not-be-removed.md)
- [`rewind` of a stopped node dropped the numbers of its lost log](manual-rewind-dropped-lost-numbers.md)
- [A mark that root made was lost to the service](mark-belonged-to-root.md)
- [A single node took no writes after a restart, if the disk of its mark was full](mark-needed-room-at-each-start.md)
- [Losses and stops that 0.2.1 shipped with](members.md)
- [Memory stayed after a change of role](memory-stayed-after-a-change-of-role.md)
- [Mending the second repository made a false gap](mended-second-had-a-false-gap.md)
- [After a rollback, one damaged page cost a resync](mending-became-resync-after-rollback.md)
- [A damaged page was not mended with one other node](mending-needed-three-nodes.md)
- [The merged column of a join gave false errors](merged-columns-gave-false-errors.md)
- [One bad sector left a standby unusable, if the merger met it](merged-neighbours-counted-as-damaged.md)
- [Three differences from PostgreSQL in migrations](migrations-differed.md)
- [Missed log took the room that its own replay needed](missed-log-took-the-room-of-its-pages.md)
- [A node that has missed a rollback may not fit its own disk](missed-rollback-did-not-fit.md)
- [Five more states in which writes wait for a witness](more-waits-beside-a-restarted-etcd.md)
- [A kept backup that was moved to cold storage lost its log](moved-backup-lost-its-log.md)
- [After a fence had moved often, `discarded` showed no values](moved-fences-hid-discarded-values.md)
- [A node that got a new address never rejoined the shard's own etcd](moved-node-kept-its-etcd-data.md)
- [Open: a single node that has moved waits, if etcd knows of no clean stop](moved-node-waits-without-its-stop.md)
- [The scripts for moving in ended early, and exited with 0](moving-scripts-ended-early.md)
- [A switchover's successor gave way 0.3 s after it took over](named-successor-gave-way-at-once.md)
- [With `--timeline`, a restore still trusted a repository that was behind](named-timeline-hid-a-lagging-repository.md)
- [A query of nested `ROW((c).*)` could not be stopped](nested-stars-could-not-be-stopped.md)
- [A new primary doubted its own streams](new-primary-doubted-its-streams.md)
- [A new resync carried on from an old one, and left damage](new-resync-resumed-an-old-one.md)
- [A new second repository forgot a step of the clock](new-second-forgot-clock-steps.md)
- [A partitioned parent's newer row gave `23503`](newer-row-of-a-partitioned-parent.md)
- [A shard that was restored on demand took no scheduled backup](no-backup-while-restored-on-demand.md)
- [The schedule stopped while the first repository was away](no-backup-while-the-first-was-away.md)
- [A disk with no free byte gives little room back](no-free-byte-frees-no-room.md)
- [A node without a zone passed for another zone](no-zone-passed-for-another.md)
- [A node from before a rollback led without its resync](node-from-before-a-rollback-led.md)
- [Nodes started although their new second repository had no key](node-started-beside-a-keyless-second.md)
- [Bugs in roles and elections](node.md)
- [Nodes from before a rollback held writes up](nodes-behind-a-rollback-held-writes-up.md)
- [A named NOT NULL could not be dropped](not-null-names.md)
- [A full btrfs disk ended the node as it stored notes of pages](notes-on-a-full-btrfs-disk.md)
- [Notices held up elections that had no rival](notices-held-up-sound-elections.md)
- [DEFAULT NULL was stored as a default](null-was-stored-as-a-default.md)
- [A check and a view of 0.5.0 stopped working](old-checks-and-views-were-refused.md)
- [An old snapshot's function or view ran with the rights of today's owner](old-code-ran-with-a-new-owners-rights.md)
- [After an etcd with users had lost its data, `recover-etcd` timed out until the nodes restarted](old-etcd-token-blocked-recovery.md)
- [An older expiry removes a backup that was kept before the upgrade was finished](old-expiry-before-the-upgrade-is-finished.md)
- [The expiry of 0.4.0 removed a kept backup](old-expiry-took-kept-backups.md)
- [The words of an old index did not show that its results had changed](old-index-hid-its-changed-meaning.md)
- [What `EXECUTE` named in an old index could change](old-index-with-execute-was-unguarded.md)
- [Corrected expressions left the indexes of 0.5.0 out of date](old-indexes-had-outdated-entries.md)
- [A malformed bound from 0.5.0 stopped changes to its table](old-malformed-bound-stopped-ddl.md)
- [A prepared payment waited for a table that it no longer named](old-plan-locked-a-renamed-table.md)
- [0.3.0 opened a folder in which 0.4.0 had run](old-release-opened-a-newer-folder.md)
- [An old snapshot drew from a sequence that had been replaced](old-snapshot-drew-from-a-replaced-sequence.md)
- [An old snapshot had other partitions than its changes](old-snapshot-kept-other-partitions.md)
- [At REPEATABLE READ, a statement kept the columns of its snapshot](old-snapshot-prepared-old-columns.md)
- [At REPEATABLE READ, a query was prepared with the types of its snapshot for good](old-snapshot-prepared-old-types.md)
- [An old snapshot used a domain's old default and constraints](old-snapshot-used-an-old-domain.md)
- [An old snapshot wrote to a table that a swap of schemas had retired](old-snapshot-wrote-to-a-retired-table.md)
- [One row made the upgrade give up a unique index](old-unique-index-was-given-up.md)
- [A grouped view of 0.5.0 failed if a subquery read the column of `USING`](old-view-lost-using-in-a-subquery.md)
- [`discarded` showed an older rewind's list](older-discarded-list-stood-in.md)
- [An older disk passed over writes that the archive had missed, and a power cut waited for a dead machine](older-disk-left-no-witness.md)
- [A restore on demand made a folder that could fetch nothing](on-demand-forgot-a-command.md)
- [One backup in cold storage stopped every command](one-cold-backup-stopped-all.md)
- [One expression that did not bind shut a node down](one-expression-failed-the-catalog.md)
- [One member's error stopped failover, though the rest of etcd served](one-members-error-stopped-failover.md)
- [One missed pulse let a copy claim the repository](one-missed-pulse.md)
- [One slow probe began a scan of the whole table](one-slow-probe-began-a-scan.md)
- [An S3 credentials file could be open to all](open-credentials-file.md)
- [Two limits of storage that stay open](open-limits-of-storage.md)
- [Bugs found through the commands](operations.md)
- [A consumer's `origin = none` was ignored](origin-none-was-ignored.md)
- [A node that fills could not reach its origin](origin-was-out-of-reach.md)
- [Other options hid a publisher that went back](other-options-hid-a-publisher-that-went-back.md)
- [An outer join over a `NOT NULL` domain could not be stored](outer-join-over-a-domain-was-not-stored.md)
- [An outvoted member of etcd answered with a record of its own](outvoted-member-of-etcd.md)
- [A later overload took a polymorphic call in a dump](overload-took-a-polymorphic-call.md)
- [An overtaken read of a sequence gave 42704](overtaken-sequence-read.md)
- [DDL at `REPEATABLE READ` met the names of its snapshot](own-ddl-met-old-names.md)
- [DDL at `REPEATABLE READ` missed a newer namesake](own-ddl-missed-a-newer-namesake.md)
- [At REPEATABLE READ, DDL on a domain led to XX000](own-ddl-mixed-catalogs.md)
- [One's own writes could not be awaited](own-writes-could-not-be-awaited.md)
- [A value that was saved after a rollback could not be read on any node](pack-index-outlived-its-cut.md)
- [A pack that was put back after a rollback had later values deleted](pack-put-back-after-rollback.md)
- [The collector deleted files whose pack the disk had dropped](pack-was-not-read-back.md)
- [A pack's samples missed whole writes](samples-missed-whole-writes.md)
- [A page that was lost with all its notes was built on](page-lost-with-all-its-notes.md)
- [Pages outgrew a paused standby's disk](pages-outgrew-a-standby.md)
- [A statement that waited for a migration kept the old types](parse-took-no-locks.md)
- [A call with a partition's row went to another overload](partitions-row-changed-its-overload.md)
- [A partition's row was not of its parent's type](partitions-row-was-not-its-parents.md)
- [Changes of partitions gave a false `55006`](partitions-were-falsely-in-use.md)
- [Partitions with unlike keys stop a subscription](partitions-with-unlike-keys-stop-a-subscription.md)
- [One passing answer of S3 failed a backup, or a whole turn](passing-s3-answers-failed-backups.md)
- [After a rollback, the past was answered wrongly](past-ignored-a-rollback.md)
- [The past missed a payment after a step of the clock](past-missed-a-step-of-the-clock.md)
- [The past missed a commit that bore exactly that time](past-missed-a-commit-of-exactly-that-time.md)
- [A bound such as {06} in a pattern was read as text](pattern-bound-was-read-as-text.md)
- [Under `pause`, a damaged page that a query meets leaves no primary](paused-primary-meets-damage.md)
- [Under `pause`, a primary did not mend a damaged page](paused-primary-was-not-mended.md)
- [Small transactions waited for seconds behind bulk updates](payments-waited-behind-bulk-updates.md)
- [`pg_locks` left out tables and waits for rows](pg-locks-left-out-tables.md)
- [The pinned log of a possible original passes for expired](pinned-log-passes-for-expired.md)
- [After CREATE INDEX CONCURRENTLY, a pipeline ran on at READ COMMITTED](pipeline-kept-the-builds-isolation.md)
- [A plain finding counts in an encrypted repository, whoever wrote it](plain-findings-can-be-forged.md)
- [An encrypted repository had plain reports, and expiry by hand left no audit line](plain-reports-and-unlogged-expiry.md)
- [A plain repository could not move to an encrypted one](plain-repository-could-not-move.md)
- [A portal took its snapshot at its first Execute](portal-snapshot-came-late.md)
- [PostgreSQL refuses the dump of a view that groups by the narrower side of `USING`](postgres-refuses-a-view-grouped-by-a-side-of-using.md)
- [A prepared statement gave new columns under their old names](prepared-columns-mislabelled.md)
- [A prepared query of the past took today's types](prepared-query-of-the-past-took-todays-types.md)
- [A primary that could save nothing kept its clients, or its role](primary-without-etcd-stayed.md)
- [A procedure took its snapshot before its lock](procedure-followed-the-catalog-by-a-snapshot.md)
- [A promoted node still showed `in_hot_standby`](promoted-node-showed-standby.md)
- [A promoted primary ran out of frames, for good](promoted-primary-ran-out-of-frames.md)
- [A second repository that replaced the first lost its monthly backups](promoted-second-lost-monthly-backups.md)
- [A statement from an old snapshot followed later migrations too](provisional-types-followed-later-migrations.md)
- [Wrong answers and runaway statements in 0.2.1](queries.md)
- [A simple Query committed a pipeline that awaited its Sync](query-committed-a-pipeline.md)
- [A query that set tideline.as_of read the present](query-that-set-as-of-read-the-present.md)
- [Five tests raced with their own set-up](races-in-set-up.md)
- [A few rare forms end otherwise than in PostgreSQL (open)](rare-forms-end-otherwise.md)
- [A role that may write nothing lost its temporary tables](readers-lost-temporary-tables.md)
- [Inside BEGIN, a row count left before its proof](receipts-left-before-their-proof.md)
- [A record's fields lost their scale, length and domain](record-fields-lost-their-scale.md)
- [`recover-etcd` forgot that the shard was growing](recover-etcd-forgot-that-the-shard-grew.md)
- [`recover-etcd --without` left out the only node that had something](recover-etcd-left-out-a-sole-holder.md)
- [`recover-etcd` took a running, empty node for silent](recover-etcd-missed-an-empty-node.md)
- [After `recover-etcd --without`, standbys that lagged elected a primary without the holder of saved writes](recovered-record-trusted-laggards.md)
- [`recover-etcd` asked a node of 0.5.0 beside upgraded ones](recovery-asked-an-older-node.md)
- [`recover-etcd` asked too few witnesses about changes of members](recovery-asked-too-few-about-members.md)
- [`recover-etcd` counted a log that was not yet open as empty](recovery-counted-an-unopened-log-as-empty.md)
- [`recover-etcd` passed over a change of members that a machine recalled](recovery-passed-over-a-marked-change.md)
- [`recover-etcd` took an empty node for a whole disk](recovery-took-an-empty-node-for-whole.md)
- [A change that a full etcd refused stayed in doubt](refused-swap-stayed-in-doubt.md)
- [A table that an index's function named in a literal could be replaced](regclass-literal-in-an-index.md)
- [Two regular expressions differed from PostgreSQL's](regular-expressions-differed.md)
- [`REINDEX CONCURRENTLY` validated a unique index that a partition lacked](reindex-validated-an-unenforced-index.md)
- [`REINDEX` was refused while deferred events waited](reindex-was-refused-with-pending-events.md)
- [A released pin came back, or let a bare mount point become the second repository](released-pin-left-no-trace.md)
- [A released pin returned ten minutes late](released-pin-returned-late.md)
- [A released pin stopped all expiry](released-pin-stopped-expiry.md)
- [A reload before a node had joined left it the old S3 key](reload-before-joining.md)
- [A reload took a token that nobody can send](reload-took-a-token-that-nobody-can-send.md)
- [Remedies were refused in the very state for which they were given](remedies-that-were-refused.md)
- [At REPEATABLE READ, a key that was removed since the snapshot gives 40001](removed-key-at-repeatable-read.md)
- [A node that was removed while it prepared a rollback made itself the primary](removed-node-finished-its-rollback.md)
- [A removed node that recovered etcd wrote itself into the record](removed-node-recovered-etcd.md)
- [An object that went during a listing made the bucket look down](removed-object-failed-its-listing.md)
- [Removing the second repository early left a gap in the first](removed-second-left-a-gap.md)
- [A renamed label in stored expressions and plans (does not happen)](renamed-label.md)
- [Renaming a type changed what a view read](renamed-type-changed-view.md)
- [`node replace` mishandled the last standby that could save writes](replace-and-the-last-partner.md)
- [`node replace` under the same name dropped the last standby](replace-in-place-dropped-the-last-standby.md)
- [`node replace` tried to take a living member out of etcd](replace-picks-the-wrong-etcd-member.md)
- [Replacing every member lowered the retention](replaced-members-forgot-the-retention.md)
- [An overload got past its guard by being replaced](replaced-overload-took-a-call.md)
- [`CREATE OR REPLACE VIEW` failed behind a `DROP VIEW`](replaced-view-was-dropped.md)
- [Replica triggers fired as for a client's update](replica-triggers-fired-as-for-a-clients-update.md)
- [Replica triggers did their work too often](replica-triggers-fired-too-often.md)
- [Tests of replication failed when the machine stalled](replication-tests-and-stalls.md)
- [Reports that said what was not so, in 0.3.0 (d8d19d6)](reports-that-were-not-so.md)
- [`status`, the list and verification vouched for what did not restore](reports-vouched-for-broken-backups.md)
- [The repository: what stays open, and leads that came to nothing](repository-leads-and-limits.md)
- [Bugs in the repository](repository.md)
- [Elections waited for a witness that etcd had not gone back, although it had never stopped](restart-waited-for-a-witness.md)
- [A standby that had restarted and caught up could not vouch for its seat](restarted-standby-did-not-vouch.md)
- [A restore with another `data_dir` gave an empty shard](restore-beside-another-data-dir.md)
- [A restore ended early in silence](restore-ended-early-in-silence.md)
- [A restore from the second repository failed although it was given the key](restore-from-the-second-ignored-its-key.md)
- [`restore` refused a folder that had only an empty disk for its log](restore-refused-an-empty-log-disk.md)
- [A restore may not fit the disk that its data came from](restore-takes-a-page-for-each-value.md)
- [A restore trusted a repository that was behind](restore-trusted-a-lagging-repository.md)
- [A restore used an incremental that had failed verification](restore-used-a-doubted-incremental.md)
- [A restored shard whose first primary was lost early never archived](restored-shard-never-archived.md)
- [A resumed FETCH read whichever cursor had its name](resumed-fetch-read-another-cursor.md)
- [The confirmation of a resumed position was not stored](resumed-position-was-not-stored.md)
- [A resync filled the disk with values that the node had already](resync-fetched-values-it-had.md)
- [A node that resynced "had never discarded anything"](resync-listed-nothing.md)
- [The resync of a lagging node filled its disk](resync-of-a-lagging-node-filled-its-disk.md)
- [A region that returned went on saving beside the one that had taken over](returned-region-went-on-saving.md)
- [A node that was down during a rollback filled its disk as it rewound](returning-node-had-no-room-to-rewind.md)
- [`restore --reuse` kept the stale pages of a wrong restore by 0.3.0](reuse-kept-a-wrong-restore.md)
- [`restore --reuse` did not notice damaged log past its target](reuse-missed-damaged-log.md)
- [A reused folder kept the old shard's notice](reused-folder-kept-a-notice.md)
- [Bugs found by a review](review.md)
- [A rewind's write that was lost some time later went unnoticed](rewind-lost-long-after.md)
- [A rewind's write that was lost with all its notes went unnoticed](rewind-lost-with-its-notes.md)
- [A rewrite at REPEATABLE READ lost its snapshot, and then an update](rewrite-lost-the-snapshot.md)
- [A standby that was down through a rollback lost what its patches held](rollback-dropped-patches.md)
- [A rollback filled a disk after its decision, and the shard stayed down](rollback-filled-its-disk.md)
- [A rollback removed a younger slot in silence](rollback-forgot-younger-slot.md)
- [After a rollback, sequences gave acknowledged numbers again](rollback-gave-numbers-again.md)
- [Ctrl-C did not stop a rollback](rollback-ignored-signals.md)
- [After `rollback --accept-data-loss` nobody led](rollback-kept-the-old-stop.md)
- [`rollback --without` left the lost node in the operator's settings](rollback-left-a-lost-node-in-the-settings.md)
- [A rollback that left members out left no mark](rollback-left-no-mark-of-its-members.md)
- [Two ways through a rollback left no primary](rollback-left-no-primary.md)
- [A rollback gave the numbers of an undone migration again](rollback-missed-numbers-of-open-migration.md)
- [A return to an old history moved an unrelated sequence](rollback-moved-a-strangers-sequence.md)
- [A quick rollback outran its signal](rollback-outran-its-signal.md)
- [A rollback made a copied shard pass for the original](rollback-settled-a-copy.md)
- [A rollback warned of a sequence that came and went](rollback-warned-of-a-freed-sequence.md)
- [A standby that could not read etcd took a rollback for a failover](rollback-was-followed-without-etcd.md)
- [A ROLLUP turned wrong once it had been sent with another literal](rollup-lost-its-keys-to-a-shared-shape.md)
- [The room of a standby that may not save writes admitted them](room-of-an-ineligible-standby.md)
- [Room that was not measured, or not kept](room-on-other-disks.md)
- [A `rollback` that root ran left a shard that could not start](root-ran-a-rollback.md)
- [A node that ran as root did not start while the repository hung](root-waited-for-the-repository.md)
- [A function's lock_timeout was ignored, and COMMIT did not restart transaction_timeout](routines-kept-old-timeouts.md)
- [Comparing a row with NULL killed the node](row-compared-with-null-killed-the-node.md)
- [A composite parameter was read by the schema from before a migration](row-parameter-was-read-by-the-old-schema.md)
- [A row's values landed in other fields when its table was altered during a call](row-shape-during-a-call.md)
- [A row was rounded before it was compared](row-was-rounded-before-it-was-compared.md)
- [ANY and NULLIF said that rows have no equality](rows-had-no-any-or-nullif.md)
- [A fill or a rollback took gigabytes of memory](runs-were-read-all-at-once.md)
- [Safeguards of the repository turned themselves off](safeguards-that-turned-themselves-off.md)
- [Salvage doubled a row that had moved to another partition](salvage-doubled-a-row-in-another-partition.md)
- [Salvage doubled a row whose key was changed](salvage-doubled-a-row-with-a-new-key.md)
- [Salvage failed on a key beyond its old type](salvage-failed-on-a-key-beyond-its-old-type.md)
- [Salvage's statements failed for tables that refer to each other](salvage-failed-on-mutual-keys.md)
- [Salvage failed while a node of 0.5.0 led](salvage-failed-under-the-last-release.md)
- [Salvage filled a namesake in another schema](salvage-filled-a-namesake.md)
- [Salvage ignored a sequence that was set back](salvage-ignored-a-sequence-that-was-set-back.md)
- [Salvage missed a truncation's cascade from an empty table](salvage-missed-a-cascade-from-an-empty-table.md)
- [Salvage missed a foreign key that came and went](salvage-missed-a-key-that-came-and-went.md)
- [Salvage missed the rows of a truncated partition](salvage-missed-a-truncated-partition.md)
- [Salvage missed a younger foreign key's cascade](salvage-missed-a-younger-foreign-key.md)
- [Salvage missed a table that was attached since](salvage-missed-an-attached-table.md)
- [Salvage missed renamed labels inside other types](salvage-missed-labels-inside-other-types.md)
- [Salvage missed rows that a TRUNCATE took](salvage-missed-truncated-rows.md)
- [Salvage misses a row that was linked after the moment](salvage-misses-a-row-that-was-linked-later.md)
- [Salvage put old units back](salvage-put-old-units-back.md)
- [Salvage overwrote a later link, and left others cleared](salvage-restored-the-wrong-links.md)
- [Salvage took names for identity](salvage-took-names-for-identity.md)
- [Salvage used up a sequence](salvage-used-up-a-sequence.md)
- [Salvage was sure, and left links and numbers out](salvage-was-sure-and-incomplete.md)
- [A CALL that had committed was reported as cancelled](saved-call-was-reported-as-cancelled.md)
- [A scan waited for a thread for ever](scan-waited-for-a-thread.md)
- [Damage that a scheduled verification met did not hold expiry back](scheduled-verification-named-no-object.md)
- [Sealed findings hid damage from the expiry of 0.5.0](sealed-findings-hid-damage.md)
- [A second repository did not know the timelines from before it was added](second-lacked-an-earlier-timeline.md)
- [A second accepted loss leapt to the numbers that the first had given](second-loss-repeated-the-leap.md)
- [Changed tests, read by someone who had not changed them](second-reading-of-changed-tests.md)
- [What the first repository's safeguards did not cover in the second](second-repository-mishaps.md)
- [A second repository waited for each old chunk](second-repository-waited-for-each-old-chunk.md)
- [No scheduled verification read the second repository](second-was-never-verified.md)
- [A second zone served before it saved writes](second-zone-served-without-a-seat.md)
- [Sequences repeat numbers beyond their leap](sequences-repeat-beyond-the-leap.md)
- [Bugs in sessions and calls that 0.2.1 shipped](sessions-and-calls.md)
- [A function's `SET` clause undid a plain `SET`](set-clause-undid-a-plain-set.md)
- [`ROLLBACK TO` undid more `SET CONSTRAINTS` than PostgreSQL does](set-constraints-in-savepoints.md)
- [`SET CONSTRAINTS` outlasted a change of type](set-constraints-outlasted-a-new-type.md)
- [`SET CONSTRAINTS` took a namesake, and a held cursor came before deferred triggers](set-constraints-took-a-namesake.md)
- [One mistyped size kept every node from starting](setting-too-large-for-any-node.md)
- [After a rollback the primary ran without the shard's settings](settings-after-a-rollback.md)
- [Noise that all nodes shared moved the role](shared-noise-moved-the-role.md)
- [An untyped parameter took one column's rounding into another](shared-parameter-was-rounded.md)
- [Shelving read the header of a page that was being loaded](shelving-read-a-loading-page.md)
- [A remount made a listing short](short-listings.md)
- [Silence taken for absence](silence-taken-for-absence.md)
- [Commands that give up history passed over the second repository](silent-second-repository.md)
- [One file was believed on its own word](single-files.md)
- [After a reboot, a single node led on an older copy of its folder](single-node-led-on-an-older-folder.md)
- [Slots lost their log, and passed for sound](slots-lost-their-log.md)
- [A slow election passed for a step of the clock](slow-election-passed-for-a-clock-step.md)
- [Slow rows silenced a subscription](slow-rows-silenced-a-subscription.md)
- [A slow S3 holds up `restore-point`](slow-s3-holds-a-restore-point.md)
- [A slow or far standby never saved a write](slow-standbys-saved-nothing.md)
- [An aggregate with a small state spilled all its input](small-aggregate-spilled-its-input.md)
- [Eleven small differences from PostgreSQL in queries](small-differences-in-queries.md)
- [Five small differences from PostgreSQL in routines](small-differences-in-routines.md)
- [Dead values of 2 to 4 KiB filled the disk for good](small-values-were-not-collected.md)
- [Some window frames, and changes of nested partitions, take quadratic time](some-statements-take-quadratic-time.md)
- [Sound shards that look as if etcd had gone back (open)](sound-shards-that-look-old.md)
- [Bugs found by comparing with PostgreSQL](sql-differential.md)
- [In a stable function, system views listed a table that was newer than its statement](stable-function-listed-a-newer-table.md)
- [A stable function missed the rows of a refreshed view and of a new index](stable-function-missed-rows-of-newer-trees.md)
- [A stable function misses a table that its statement has made](stable-function-misses-a-new-table.md)
- [A stable function passed an old catalog on](stable-function-passed-on-an-old-catalog.md)
- [A stable function in CALL, EXECUTE or ALTER TABLE saw half a transfer](stable-function-without-a-plan-saw-half-a-transfer.md)
- [Sessions' stacks could take the last mapping](stacks-took-the-last-mapping.md)
- [After a restart, a stale block passed for a torn write](stale-block-passed-for-torn-after-a-restart.md)
- [A verifier that was stopped held the next one back for 15 minutes](stale-lease-held-verification-back.md)
- [An old copy of the second repository passed after all nodes had restarted](stale-second-passed-after-a-restart.md)
- [A standby filled an old copy of the second repository](stale-second-passed-on-standbys.md)
- [After a stall, a failed build left its index in force](stall-kept-a-failed-index.md)
- [A drain that stalled ended no statement](stalled-drain-told-nobody.md)
- [An expiry that stalled through a rollback deleted the new history's log](stalled-expiry-met-a-rollback.md)
- [A stall of the primary failed its standbys' queries](stalled-primary-failed-standby-queries.md)
- [A stall of replay let a query begin that was bound to fail](stalled-replay-let-queries-begin.md)
- [The torture run's relays cut every link by themselves](stalling-relays.md)
- [On a standby, a described query failed beside a migration](standby-described-then-bound.md)
- [A standby's query failed with `40001` after a restart, a failover or a short lag](standby-queries-lost-their-snapshots.md)
- [A standby on an older disk showed fewer commits than before](standby-went-back-with-its-etcd.md)
- [Standbys elected after their primary had gone on without them](standbys-elected-behind-a-lone-primary.md)
- [Standbys elected on a snapshot of etcd that their primary knew to be old](standbys-vouched-for-an-old-record.md)
- [A starved standby still grew every node's pages](starved-standby-grew-all-pages.md)
- [`statement_timeout` ended a commit's deferred triggers](statement-timeout-ended-a-commit.md)
- [After a rollback, `status` gave the abandoned history's positions](status-gave-abandoned-positions.md)
- [`status` called a range restorable that nobody had looked at](status-vouched-for-unseen-log.md)
- [A write that was read in steps committed in part](stepped-write-committed-in-part.md)
- [Leads on storage that cost no data](storage-leads.md)
- [A stored default argument was missed if it needed a cast](stored-default-with-a-cast.md)
- [Clients that never log in, or vanish](strangers.md)
- [A subquery drew from a sequence after the sort](subquery-drew-after-the-sort.md)
- [A subscription stopped without a conflict](subscription-stopped-without-conflict.md)
- [Statements reported success and did nothing](success-without-effect.md)
- [`node replace` overwrote the old node's own secret with the shard's](successor-lost-its-own-secret.md)
- [With few descriptors, superusers found no connection](superusers-found-no-connection.md)
- [A switchover shut clients out for 30 s, took effect later, or left a commit in doubt](switchover-outlived-its-failure.md)
- [A switchover kept waiting for a silent successor](switchover-waits-for-a-silent-successor.md)
- [Temporary files took the log's descriptors](temporary-files-took-descriptors.md)
- [A test's etcd could lose its port](test-etcd-lost-its-port.md)
- [A test left its set-up to a race](test-left-its-set-up-to-a-race.md)
- [A test read a standby's position before that had stopped moving](test-read-a-need-too-early.md)
- [A test took log from before a swap of the repository for log from after it](test-took-older-log-for-newer.md)
- [Tests of SQL and clients depended on the clock](tests-of-sql-met-failovers.md)
- [Tests that a stall could fail](tests-that-a-stall-could-fail.md)
- [A listing's last name passed for the archive's end](the-archives-end-had-one-witness.md)
- [A node of 0.5.0 misreads two kinds of view that 0.6.0 makes](the-last-release-misreads-two-new-views.md)
- [The past showed later commits after a crash, with a clock that was behind](the-past-after-a-crash-with-a-clock-behind.md)
- [The past has a hole just before a rollback's target](the-past-has-a-hole-before-a-rollbacks-target.md)
- [The rigs filled their own memory](the-rigs-filled-their-memory.md)
- [The changelog's steps after a rollback spoiled sound nodes, and left a wrong backup in use](the-steps-after-a-rollback-fell-short.md)
- [The upgrade made a spoiled standby lead](the-upgrade-made-a-spoiled-standby-lead.md)
- [The wrong repository, and the wrong node's settings](the-wrong-repository.md)
- [Three small false errors](three-small-false-errors.md)
- [Removing an overruled line undid `settings set`](tidied-files-undid-a-set-retention.md)
- [Over TLS, psycopg waited for ever for the end of some answers](tls-answer-hung-drivers.md)
- [`to_date` differed from PostgreSQL at its limits](to-date-differed-at-its-limits.md)
- [Bugs found by the torture run](torture.md)
- [A read-only transaction showed an unsaved payment](transaction-id-made-reads-provisional.md)
- [After `TRUNCATE`, an index awaited a rebuild that never came](truncate-left-an-index-in-doubt.md)
- [Clocks that were over a week behind gave a wrong restore](two-clocks-a-week-behind.md)
- [Two commands at once could take both standbys of 0.5.0](two-commands-took-both-older-standbys.md)
- [After the upgrade from 0.2.1, two constraints shared a name](two-constraints-one-name.md)
- [Two costs that only long runs show](two-costs-that-only-long-runs-show.md)
- [Two kinds of expression repeated their effects](two-expressions-repeated-their-effects.md)
- [Two of the changelog's mending steps fell short](two-mending-steps-fell-short.md)
- [Two publications dropped a partitioned table's updates](two-publications-dropped-updates.md)
- [`SET CONSTRAINTS` and `pg_locks` differ from PostgreSQL in details](two-small-differences-in-codes-and-locks.md)
- [Two tests depended on chance](two-tests-depended-on-chance.md)
- [Two tests did not wait for a state](two-tests-did-not-wait-for-a-state.md)
- [Bugs in trees and transactions](txn.md)
- [An unfilled node waited for a lost repository beside a whole member](unfilled-node-ignored-a-whole-member.md)
- [A winner that lacked pages kept a whole node from leading](unfilled-winner-blocked-whole-node.md)
- [After an unfinished restore the new shard started empty](unfinished-restore-empty-shard.md)
- [A UNION without a select list always gave a row](union-without-columns.md)
- [An unlogged partition was published](unlogged-partition-was-published.md)
- [A node that stopped before it had noted its archive did not mend it](unnoted-archive-was-not-mended.md)
- [What could not be read counted as absent](unreadable-counted-as-absent.md)
- [A sector that gave EIO was never mended](unreadable-sectors.md)
- [Unrelated DDL made a statement change its parameters' types at a later migration](unrelated-ddl-left-a-statement-provisional.md)
- [A commit that was under way at the stop held a rollback up](unsaved-commit-held-a-rollback-up.md)
- [A step of the clock that no commits surrounded gave a wrong restore](unseen-clock-steps.md)
- [A number was read as text by `concat`, which could end the node](untyped-argument-was-read-as-text.md)
- [A row without a type was rounded before a comparison](untyped-row-was-rounded-to-match.md)
- [An update tested the domains of columns that it did not set](update-tested-untouched-domains.md)
- [An upsert that set a key to its own value passed FOR KEY SHARE](upsert-passed-key-sharers.md)
- [Behind the example HAProxy file, a vanished client kept its locks](vanished-client-behind-haproxy.md)
- [`plpgsql.variable_conflict` changed an index's entries](variable-conflict-changed-an-index.md)
- [`plpgsql.variable_conflict` was ignored](variable-conflict-was-ignored.md)
- [A record's field lost the domain of the variable that filled it](variable-lost-its-domain.md)
- [A verification beside an expiry failed falsely](verification-beside-expiry.md)
- [A verification dropped the damage that it had found](verification-dropped-its-findings.md)
- [Verification stopped at a backup that it might not read](verification-stopped-at-a-refusal.md)
- [An unreadable object left the last verification passed](verification-that-could-not-read.md)
- [A view's `regtype[]` needed a type that never was](view-needed-a-type-that-never-was.md)
- [A view read its `regtype` and `regnamespace` literals anew each time](view-reread-object-names.md)
- [A view may show the ungrouped side of `USING`](view-shows-the-ungrouped-side-of-using.md)
- [A statement took no lock on a view](view-was-never-locked.md)
- [Views, rights and depth in 0.3.0](views-rights-and-depth.md)
- [Views that lost or changed a domain did not load from a dump](views-that-lost-a-domain.md)
- [Waiters for a shared row went round and round](waiters-for-a-shared-row-went-round.md)
- [DDL that had waited took the old meaning of labels, types and sequences](waiting-ddl-took-old-names.md)
- [A statement that had waited skipped rows, or wrote another row](waiting-writer-lost-its-row.md)
- [Where new types and partitions met older code](where-new-types-met-older-code.md)
- [A row was built outside `query_memory`](wide-row-was-not-counted.md)
- [What the last check of 0.3.0 found](witness.md)
- [Work that neither yielded nor stopped, in 0.3.0](work-that-held-workers.md)
- [A write to partitions skipped a trigger that it had added](write-skipped-its-own-new-trigger.md)
- [The cap on writing transactions looked like a final refusal](writers-cap-looked-final.md)
- [About 250 written cases compared only two refusals](written-cases-did-not-run.md)
