# The leads of 0.3.0

The outside checks of 0.3.0 suspected these, or saw them once, without a script.

## Data

| Lead | Outcome |
|---|---|
| One missed pulse lets a copy claim the repository | [Real, and fixed](bugs/one-missed-pulse.md) |
| A copy of running processes writes the same timeline | [Open, by reading](bugs/copies-expiry-and-clocks.md). Not reproduced: it takes a machine that is cloned with its memory, and so with every secret that could tell the two apart |
| A removal counts as done while the repository is not mounted | [Real, and fixed](bugs/short-listings.md) |
| Any read error makes a resync drop a sound log | [Real, and fixed](bugs/late-mount-deleted-the-log.md) |
| A stray single node that archives makes a forced failover cut the real node's writes | [Fixed in part](bugs/copy-of-a-single-node-led.md). With the write archived, the copy did not lead. With it not archived and the node crashed, the copy led. The node then waited, `status` named two histories, and `--accept-data-loss` discarded the write, which `discarded` listed. One run each. That is now open only for a copy at the node's own address |
| `recover-etcd` from a snapshot before a rollback drops `restored_timeline` | [Does not happen](bugs/leads-on-roles.md) |
| A lost page write undoes the resync after `rollback` | [Does not happen](bugs/storage-leads.md), unless two timelines changed the page at the very same position |
| A restore without a lease is not protected from expiry | [It can fail, but not go wrong](bugs/repository-leads-and-limits.md) |

## Answers and security

| Lead | Outcome |
|---|---|
| The page check is silent while both standbys differ alike | [Does not happen](bugs/storage-leads.md) |
| `last_verification` skips a report that it cannot read | [Real, and fixed](bugs/damaged-report-was-skipped.md) |
| `read_discarded` shows an older list | [Real, and fixed](bugs/older-discarded-list-stood-in.md) |
| `back_up_on_standby` trusts a deposed primary | [Fixed with `backup create`](bugs/backup-trusted-a-deposed-primary.md) |
| `DEFAULT nextval('s')` commits after `s` was dropped | [No longer happens](bugs/leads-on-answers.md) |
| A cached plan ignores `extra_float_digits` | [Real, and fixed](bugs/literal-ignored-the-session.md) |
| A dump with a foreign key on a domain over an enum does not load | [Real, and fixed](bugs/dump-of-a-domain-over-an-enum.md), but for keys and views that 0.3.0 made |
| `COMMENT ON CONSTRAINT ... ON DOMAIN` is refused | [Unsupported, with `0A000`](bugs/leads-on-answers.md) |
| `pg_dump --create` omits a grant | [Real, and fixed](bugs/dump-omitted-database-grant.md) |
| A standby whose certificate has ended stays synchronous | [Real, and fixed](bugs/ended-certificate-saved-writes.md) |

## Stops

| Lead | Outcome |
|---|---|
| One time-out passes for a dead member of etcd | [Changed from reading](bugs/replace-and-the-last-partner.md); not reproduced |
| The simulation excuses a lost primary beside a standby that is rebuilt | [Real, and fixed](bugs/closed-primary-lost-its-disk.md) |
| A primary with a twentieth of its processor keeps its role | [It gave way in 12 of 12 runs](bugs/leads-on-roles.md) |
| `choose_relief` ignores a full disk | [Real, and fixed](bugs/full-primary-kept-its-role.md) |
| `DeferredEntries::propose` holds uncounted memory | No longer: its keys are charged, and its list ends at 512 rows. Inserting 480 MB of entries into 40 indexes raised the node's peak by 142 MiB, and 8 million short ones by 164 MiB, where the cache, the log's buffer and `query_memory` had 104 MiB. The rest was not traced |
| Folded defaults hold uncounted memory | [Fixed](bugs/catalog-evaluated-expressions.md). With 100 defaults or checks of 8 MB each and 64 MiB of `query_memory`, an `INSERT` got `53200`, and the peak rose by 43 MiB |
| `AlignedBuffer` panics at `vm.max_map_count` | [Fixed from reading](bugs/stacks-took-the-last-mapping.md) |
| `note_known_row` takes an array for a key | [Does not happen](bugs/array-taken-for-a-key.md) |

## Refusals

| Lead | Outcome |
|---|---|
| `FOR UPDATE` of 280,000 rows blocks children of other parents | [Real, and fixed](bugs/locks-after-updates-share-the-table.md) |
| A result row of 240 MiB gives `53200` | [A documented limit](bugs/leads-on-answers.md) |
| An enum of 100,000 labels cannot rename one | [Real, and fixed](bugs/full-enum-could-not-rename.md) |
| `tideline log` fails while a node of 0.2.1 leads | Not tried. This version's tools refuse 0.2.1, so a shard [goes to 0.3.0 first](older-releases.md#upgrading-from-030) |

## Later leads on SQL

| Lead | Outcome |
|---|---|
| A subquery that locks rows, used as a guard, is now tested after a cast | The tester of the fixes saw 6 such errors in 2,817 generated queries, which 0.3.0 and PostgreSQL did not give, and kept no script. In seven written forms we failed only where PostgreSQL does. Neither promises an order; `CASE` does |
| A qualified name gets `40001` at `REPEATABLE READ` when its like appears earlier on the `search_path` | Seen for a sequence, by the same tester. A retry passes. Not changed |
| `Parse` of `FETCH` or `EXECUTE` fails before the cursor or statement exists | Seen by the tester of clients; PostgreSQL takes it. Not changed |
| `pg_dump` on a standby fails beside drops and renames, with "relation does not exist" | 7 runs of 326. Probably the race that PostgreSQL also has before its `LOCK`; not traced |

## Later leads on backups

| Lead | Outcome |
|---|---|
| A full disk frees log without storing the repository's count | [Real, and fixed](bugs/a-full-disk-forgot-the-count.md) |
| A known count passes without its herald | [Real, and fixed](bugs/a-count-went-into-an-old-copy.md) |
| `restore-point` succeeds when the second look fails | [Real, and fixed](bugs/a-restore-point-in-a-stale-copy.md) |
| A node that is built beside a stale copy skips unseen log | [Real, and fixed](bugs/a-new-node-skipped-unseen-log.md) |
| A reload before joining leaves the old S3 key | [Real, and fixed](bugs/reload-before-joining.md) |
| A failed SQL check is cleared by position alone | [Real, and fixed](bugs/another-history-cleared-a-failure.md) |
| `log --table` misses a late rename | [Fixed](bugs/log-missed-ddl-and-former-names.md), but for what 0.3.0 logged |
| A rollback from an older backup, by `--backup`, fails the next verification | Not seen in 12 runs, with dropped tables between full and incremental backups, and with later incrementals from each node. The next parent is the newest backup, so every change since its start was replayed |
| `restore` refuses a folder with an empty `log/` | [Real, and fixed](bugs/restore-refused-an-empty-log-disk.md) |
| `backup create` gives up after 30 s | [Real, and open](bugs/repository-leads-and-limits.md) |
| With a long `archive_interval`, `settings reset` hangs after a restart | By reading, it waits until the last primary's pulse has been silent for three beats, about three minutes at most, so that a copy cannot set the original's retention. Not run |
| `rollback --without` leaves the node in `admin_seeds` | So it does, by reading. `recover-etcd` then asks for that node until it is left out again, or the setting is edited. Not run, and not changed |
| `restore-point` on a slow S3 | [Real, and open](bugs/slow-s3-holds-a-restore-point.md) |
| While a standby archives for a primary that cannot write the repository, points are confirmed and log is freed without a count | Seen. Whether an old copy that is swapped in just then passes was not tried |
| A backup goes on when its count times out, after 15 s | By reading; not run |
| `--reuse` trusts a folder from a 0.3.0 incremental once that backup has expired | By reading; not run |
| A node with no tally file, on a disk that stays wholly full, frees no log | By reading. In one run its start made room |
| `log --limit 1500` is slow | It asks a node to describe each commit, at about 1 ms each: 0.4, 0.8, 1.5 and 2.7 s for 375, 750, 1,500 and 3,000. Left as it is |

## Leads of 0.5.0

| Lead | Outcome |
|---|---|
| A damaged last pulse, or an unreadable `notice`, counts as none | [Real, and fixed](bugs/unreadable-counted-as-absent.md) |
| `verify` drops the store's error | Only the reason why its report was not stored, never a finding. It now gives the reason |
| `status` offers a `node remove` that is refused | Real, and fixed. For silent witnesses it gives `failover --without`. For a record in doubt it offers to remove only members outside the sync set, and else `--accept-data-loss` |
| The archive's delay starts again at a failover | Real, and fixed: 0.125 s after more than 5. A new primary reads the time of the first commit that is not archived from its log. The choice of the archiver still goes by this primary's own wait. A primary that has not learned the archive's end since its process started still counts from its election |
| `node remove` of a silent primary fails over without asking | It refuses a failover that could lose a write. On a terminal it now asks, as `failover` does |
| Under `pause`, replay meets a damaged page | Open, by reading, and only a stop: the node gives up before it serves and keeps its log, and the standbys say to run `resume` or `failover`. Not reproduced in three runs with caches of 16 to 64 MiB, in which replay did not need the page |
| Beside a starved standby, the pages once grew by 228 MiB | Not traced. Keeping old rows too long costs room, and no data or answer. By reading, an unread standby holds at most 48 MiB or 1.5 s of log, whichever is more, by the primary's clock. The bound on growth also needs clean-up to get its share of the processor |

Other leads that came up later are in the files on [answers](bugs/leads-on-answers.md), [roles](bugs/leads-on-roles.md), [storage](bugs/storage-leads.md) and
[the repository](bugs/repository-leads-and-limits.md).

## The expiry of 0.2.1 and a kept backup

By reading, it was not refused and could delete one. It was tried on shards that 0.2.1, 0.4.0 and 0.5.0 had created, after a finished upgrade, `backup keep` and one more backup.
Each time it stopped at a chunk with frames, and every backup stayed. It does delete one before the upgrade from 0.4.0 is finished: `test_an_older_expiry_spares_a_kept_backup`.
