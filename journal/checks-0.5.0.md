# The checks of 0.5.0

Does 0.5.0 keep what earlier releases fixed? Someone who wrote none of its code ran the outside scripts, the outside check from a record, the torture run and the demo.
The machine had 32 cores and a load of 50 to 170. No run showed a lost write, or a regression that repeats. Every failed run is listed here.

## The outside scripts

| Commit | Right | Not right |
|---|---|---|
| `3244c81` | 204 of 209, unchanged | `table_lock_queue_cubic`, `scans_never_yield`, `slow_standby_bloats_all`; the set-up of `foreign_page_spoils_the_count` and `verify_fails_falsely_beside_expiry` |
| `9093266` | 208 of 211, with five carried over | `table_lock_queue_cubic`, `scans_never_yield`; the set-up of `blocked-payments-are-healthy` |

Those that depend on time were then run beside 0.4.0, at the same moment. Three of the pairs of `slow_standby_bloats_all` took turns instead.

| Script | Its failures above | Later, 0.5.0 | 0.4.0 |
|---|---|---|---|
| `table_lock_queue_cubic` | The slowest payments took 3,952 and 2,409 ms. Before the queue formed they already took 2,362 and 1,253 | 6 of 6 right; 23 to 70 ms | 6 of 6; 21 to 154 ms |
| `scans_never_yield` | 627 and 877 ms, against limits of 183 and 126 | 4 of 5 right; 233 ms in the other | 4 of 5; 170 ms in the same pair |
| `slow_standby_bloats_all` | The pages grew by 228 MiB, where it allows 128. **The cause was not found** | 6 of 6 right; 85 to 107 MiB | 6 of 6; 85 to 107 MiB |
| `blocked-payments-are-healthy` | It needs all payments to stand still after 5 s, and 375 more committed | 2 of 2 right | Right once. Two runs were given ports in use, and failed their set-up |

| Carried over | How | Then |
|---|---|---|
| `foreign_page_spoils_the_count` | Its trigger ignores the request's query string | Right on both commits |
| `verify_fails_falsely_beside_expiry` | With `backup_grace_intervals=0`, or expiry removes nothing | Right on both |
| `upgrade_cannot_load_old_catalog` | From 0.2.1 with all nodes stopped, since 0.5.0 refuses to run beside it. The first row's run upgraded from 0.4.0 | Right on both |
| `upgrade_gives_two_constraints_one_name` | Likewise; and a second form, node by node through 0.3.0 and 0.4.0 | Both forms right on both |

As a control, `vacuum_full_keeps_dropped_column` and `promoted_primary_runs_out_of_frames` were wrong on 0.4.0. `blocking_calls_on_worker` passes without meeting its fault, on both releases: no thread reads the file that it slows.

Ten `.sql` files ran by hand on `3244c81`, among them `union-without-columns`, `case-folding-after-move` and `false-errors`. Each gave PostgreSQL's stated answer or `0A000`, except that
`crash-pushed-down-condition` gives the right rows where PostgreSQL gives `54001`. Of `dump-of-view-does-not-load`, only the column's type was checked.

Not run: the scripts for 2 TiB, the one for the limit on timelines, the two `.sql` files about speed, and the other six that [no longer applied to 0.4.0](scripts-0.4.0.md).

## Fault runs

`b2871c8` has the same program as `9093266`. The episodes with losses are forced failovers, rollbacks, a full log, and old copies of files and of the repository.

| Check | Commit | Seed | Size | Outcome |
|---|---|---|---|---|
| Torture | `3244c81` | 50820 | 334 s, 82,758 writes, 36 restores | Passed |
| Torture | `b2871c8` | 50830 | 644 s, 176,010 writes, 71 restores | Passed |
| From a record, ordinary episodes | `3244c81` | 50811 | 300 s, 42,395 writes | Passed |
| The same | `b2871c8` | 50831 | 300 s, 41,937 writes | Passed |
| From a record, with losses | `3244c81` | 50812 | 12,315 writes | **Failed:** writes did not resume |
| The same | 0.4.0 | 50812 | 12,355 writes | **Failed** likewise |
| The same | `b2871c8` | 50832 | 13,901 writes | **Failed** likewise |
| The same, with `backup init` added | `3244c81` | 50812 | 31,509 writes | **Failed:** one restore was refused |
| With losses, but no old repository | `b2871c8` | 50833 | Twice | **Stuck** both times, and not judged |
| The same, once the harness tells threads from processes | `b2871c8` | 50833 | 110 s in place of 200, with all seven kinds of episode; 20,023 writes | Passed |
| `make demo` | `b2871c8` | | 110,986 payments | Passed |

- **Writes did not resume.** The episode `stale_repository` puts an old copy in the repository's place for good. The shard refuses it, keeps its log, and names `backup init`. The episode never
  runs that, so the log reaches `log_limit`, and writes are refused as the manual says. No other rule broke.
- **The refused restore** began at a backup from before that episode, and needed the log that the episode had destroyed. The error named the gap. No other rule broke.
- **Stuck.** A stopped node was never started again: its pid file was not rewritten, and it logged nothing. The harness skips a start if the old pid names anything of this shard, and a thread's id
  passes that test. On this machine pids came round every 10 s or so. Both times, another node had just started a little below the old pid: at 7815 for 7939, and at 4206 for 4383. The threads' ids were not recorded.
  Seed 270104 of [0.4.0](checks-0.4.0.md) looks the same. During the first of the two, another script was also given this shard's ports by mistake.

## Found on the way

**The archive's delay starts again with each primary.** In seed 50832 nothing had been archived for over two minutes, yet just after a failover `status` said "2.3 s behind". It still reported that archiving fails.
`ArchiveDuty` counts from when it first saw a position saved, as it does in 0.4.0. So `tideline_archive_delay_seconds` is too low after a failover. That is not mended.
That failover had no injected fault. The primary was silent for 0.8 s, while another shard on the machine also logged slow statements.

## Logged pages, rollback, functions and the stream

Each was tried on the real programs by someone who wrote none of it, between `c34033b` and `f7a14e8`, on a crowded machine. [The stream](stream-trials.md) has its own entry.

| Tried | Runs | Found, and fixed |
|---|---|---|
| Values in kept log | About 1.15 million values with their own hash, through kills, power cuts, rewinds, resyncs, rollbacks and an upgrade. Then damage on a primary, and six accepted losses | An idle node started on an unmounted `log/`. A resync onto an empty log disk lost that node's values. [A file that was moved away was deleted on its return](bugs/kept-file-moved-away.md) |
| Rejoins | 300, at 300 payments a second; 278 were killed, paused, cut off, lost power or were overtaken. Each node then led, and `compare` passed | Nothing |
| A running rollback | 78 beside a plain restore, and 115 more with expiries | A forced failover undid it, in two ways. A standby served undone rows. Numbers came again after three rollbacks. A stalled leader waited for a minute |
| A single node's flush marks | 270 power cuts | No false alarm |
| Functions and triggers | 60,175 transfers of pgledger through 34 faults; 12,800 random programs | [Values in the wrong fields after an `ALTER`](bugs/row-shape-during-a-call.md). [An indexed function followed its session](bugs/index-followed-the-session.md). A cascade had the writer's rights. Six smaller ones |
| Outside scripts | 39 of 40 on storage; 14 of 15 on backups | The two others failed their set-up |

Seven other runs failed because of the testers' own scripts, and one because of a first attempt at a fix. Three failures have no known cause: one random program that differed from PostgreSQL, MinIO refusing connections after a freeze,
and a fill of the memory rig whose error was lost. Simulated rollback seed 19 failed because a primary gave way for its own load, and that run now allows just this cause.

## Recovery, the second repository, partitions and subscriptions

Each was tried on the real programs by someone who wrote none of it, between `9ec49d7` and `5e0cbd3`, on a crowded machine.

| Tried | Runs | Found, and fixed |
|---|---|---|
| Restores on demand | 202 random targets beside a plain restore, on encrypted MinIO; kills, 40 power cuts, a full disk, lost runs and expiry while a node filled | [A node forgot its origin](bugs/origin-was-out-of-reach.md). [A restored node that crashed early never led](bugs/empty-archive-was-claimed.md) |
| The past, and `salvage` | 2,187 reads across schema changes and kills; the runbook, both ways, under load | [Truncated rows were missed](bugs/salvage-missed-truncated-rows.md) |
| The second repository | A rebuild from it alone; three runs with outages, kills and expiry. Folders only | [Eight, of which six lost or could lose payments or backups](bugs/second-repository-mishaps.md) |
| Types, GIN, partitions and subscriptions | 31,000 queries beside PostgreSQL; 38,000 partitioned writes with five kills; a subscription through 32 faults | [Six](bugs/where-new-types-met-older-code.md), among them a subscription that deleted the wrong row, and a view that crashed 0.4.0 |
| Materialized views and listeners | Twelve sessions that refreshed, read and wrote | A refresh hid the old rows from its own query. An unfilled view could not be named |
| Gathered workers, the intake of log, and summaries of versions | Two checker runs of 300 s and two torture runs of 240 s, on 16 cores | A moving session leaked memory |

Three failures have no known cause, and did not repeat: a node that went on logging after its test had sent `SIGSTOP`, a script with an old copy of the second repository, and a trial with
experimental segment settings whose nodes did not catch up. Simulated seed 139 showed [a real wait](bugs/switchover-waits-for-a-silent-successor.md).
Seeds 81 and 167 showed a wrong comparison: a power cut between a hole and its version leaves a blank page, which replay mends. Only such a page is now excused.

## The last checks

The outside scripts of the bugs of 0.4.0 and earlier, but for those on size and three on regions, ran on `a33268d` at a load of 60 to 125. Of 209, 204 were right.

| Not right | Why |
|---|---|
| `scans_never_yield` | It times statements, and failed under load before |
| `foreign_page_spoils_the_count`, `verify_fails_falsely_beside_expiry` | Their set-up, as above. The forms that were carried over did not run again |
| `full_repository_keeps_failed_backup` | Its first backup no longer fitted, probably because of runs. Those now leave a folder its last GiB |
| `failed_scheduled_backup_stops_archiving` | Its set-up needs a backup to fail, and none did. The cause was not traced |

Three runs of the simulator failed on trees that were under way. Any change of code draws other runs from a seed, so the later passes of the first two show nothing.

| Seed | Outcome |
|---|---|
| 11, at `a54011f` | A restarted standby received all log, but one append of it never returned, and it was still catching up after 30 s. **Not fixed** |
| 2, on demand | An unfilled node was outside the sync set 40 s after its disk had room again. **Not fixed** |
| 19 | The check was wrong. A power cut had torn two pages that the restored node wrote after its target, and replay mended them. It excused that only for a page of zeros |

In both stuck runs a thread was in `LogKeeper::cover`. By reading, that adds segments for a whole batch while `flushed` stands still, and `prepare` drops them again as spare.
The likely fix, which was not built, is for `prepare` to drop none below what `cover` needs.

Someone who wrote none of it tried the second site on `58ba8d8`. A planned move trusted the answer to an earlier fence, although the old site had since gone on, and said that it lacked nothing. It now refuses such an answer.
The other finds are among the known issues. Moves, lost sites, racing promotions and kills during a return lost nothing that was not listed. S3, sequences and kills during a fill were not tried.

After the last change, two checks from a record and two torture runs shared four cores by mistake. The first check failed: a node that resynced under load was still catching up after 60 s.
That ended the run before its final read, so the judge also took two writes that were under way for discarded ones. The archive lists both as commits.
Both torture runs ended as stuck, with all five nodes serving and `status` taking 3 to 5 s, so they checked no write. On 28 cores, with the same seeds and two minutes each, all four passed.
So did `scans_never_yield`, `full_repository_keeps_failed_backup`, and the scripts on a lost region and a barred node.

## The new promises, from a record

The outside check gained twelve promises: of restores on demand, the past, a running rollback, the second repository, slots, notifications, and waiting for one's own write.
Eight of its new rules were each given a spoiled record, and objected. These runs were on `55f8f38`, and short. The first four shared four cores, at a load of about 80.

| Check | Seed | Size | Outcome |
|---|---|---|---|
| From a record, with the new promises | 51000 | 4 episodes, 5,813 writes, 5,827 streamed commits, 5,791 notifications, 548 reads of the past, 572 awaited writes | **The judge crashed** on a clash of two of its names. Mended, it passed the same record |
| From a record, with losses | 51000 | 3 episodes, 7,297 writes | Passed |
| Torture | 51000 | 1 episode, 14,856 writes | **Failed:** `stuck`, so its reads and writes were not judged |
| Torture, with a second site | 51001 | 2 episodes, 9,533 writes | Passed |
| From a record, running rollbacks | 51002 | 2 rollbacks, 4,188 writes | Passed |
| Torture, with a second site | 51003 | 5 episodes, 14,725 writes, 7 restores killed as they filled | Passed |
| Torture, only outages of the second repository | 51005 | 25 s | A first try **failed** before it made a shard, since its script came from standard input. Then: Passed |

In the stuck run, every `status` of the last minute showed a whole shard, and 1,778 writes were acknowledged in its last 40 s. But `status` took 1 to 4.8 s on those cores, and the harness gives a fresh one only 1.5 s.
That limit was not changed, and the seed was not run again. The torture runs 51000 and 51001 made no restore on demand, by a mistake in the harness.
