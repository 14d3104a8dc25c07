# Performance of 0.3.0

The measure is [`payments`](../bench/README.md#the-drill): a transfer among millions of old ones, two balances, two statement entries
and a 7 KiB receipt, on data five times the cache. Peak is 40,000 a second, which is 300 MB/s of log. **This version reaches peak for
seconds, and does not hold it.** [Targets](#targets) lists what is met and missed. [Scale](../docs/performance.md) covers sizing, and
[0.2.1's entry](performance-0.2.1.md#single-statements) single statements.

## On separate machines

Each of five nodes had a virtual machine with 8 cores of an AMD EPYC, and its own disk of about 110,000 random reads a second.
The clients and MinIO had one more each. There were 4 million accounts (10 GB at first), 2 GiB of cache, three zones, TLS everywhere,
and the archive on. A round trip took 1 to 2 ms. Links carried about 500 MB/s, and the one to the fifth node 150. The engine is that
of `09dcf22`, and 0.2.1 is `6eb3df9`. Clients used `--scram-iterations 1`, which takes their own password hashing out of an outage.

### Top rate

Three alternated runs of 10 s each, as median and range. These runs check each reply, but not the books.

```sh
tideline-load pay "$CONNINFO" -a 4000000 -j 6 -c 128 -b 8 -T 10 --no-check --scram-iterations 1
```

| Clients | Version | Payments a second | p99, ms | Primary's processor, µs each |
|---|---|--:|--:|--:|
| 128, eight payments at once | **0.3.0** | **37,993** (35,459 to 39,711) | 87 (77 to 124) | 120 (110 to 123) |
| | 0.2.1 | 14,140 (13,895 to 14,942) | 97 (96 to 99) | 292 (279 to 302) |
| 512, one at a time: `-c 512 -b 1` | **0.3.0** | **28,420** (21,937 to 29,206) | 42 (42 to 87) | 188 (172 to 201) |
| | 0.2.1 | 12,423 (12,215 to 13,509) | 320 (224 to 367) | 369 (343 to 369) |
| 128, eight at once, `--receipts none` | **0.3.0** | **68,282** (61,357 to 82,184) | 29 (23 to 30) | 71 (61 to 73) |
| | 0.2.1 | 26,560 (23,363 to 29,060) | 54 (48 to 59) | 158 (142 to 185) |

**With receipts, the rates of 0.3.0 are bursts.** After each run of the first row, two standbys were 0.9 to 2.2 GB behind, and twice a
synchronous one had left the set. Under 0.2.1, and without receipts, none lagged. In that row a payment cost the primary 1.7 disk reads and
0.4 writes, against 2.1 and 2.4.

### A fixed rate

One run each, from 256 clients that send eight at once. Latency counts from when a payment was due. With receipts, 14,000 a second is
about what the fifth node's link carries. The backups were not restored.

| Payments a second | Quiet p50 and p99, ms | In a full backup | That backup |
|---|--:|--:|--:|
| 14,000 | 6.1 and 12.2 | 5.7 and 10.6 | 12.0 GB in 26.5 s |
| 26,000 without receipts | 5.2 and 8.7 | 5.2 and 9.6 | 14.1 GB in 24.8 s |

**26,000 a second with receipts was not held,** in two runs of two. The fifth node fell up to 4.4 GB behind, and the log that was kept for it filled
disks that had 6 and 11 GB free, so writes were refused. Two of three primaries made only 17,000 to 22,000 a second.

### Losing a primary

The outage lasts until 99% of the clients have committed again. After every run each acknowledged payment was found, and the books balanced.

![Rate and p99 latency at 14,000 payments a second, while the primary is killed three times](drill-0.3.0.svg)

| The primary | Payments a second | Rounds | Outage, s | Then |
|---|---|--:|--:|---|
| Is killed, and started 10 s later | 14,000 | 3 | 0.48 to 0.52 | It rejoined in 5.8 to 7.3 s, at the full rate and with a p99 of 11 to 23 ms |
| The same, overloaded | 26,000 | 6 | 0.87 to 1.11, and once **11.0**, with full disks | It rejoined in 10 to 14.5 s, twice not within 20 s, and once in 1.4 s while writes were refused |
| Switches over | 26,000 without receipts | 2 | 0.35 and 0.40 | |
| Has its disk capped at 1,000 operations a second | The same | 1 | 1.85 | The role moved after 1.5 s |
| Loses a tenth of its packets | The same | 1 | 0.60 | The role moved after 2.0 s |
| Is cut off from nodes and clients | The same | 1 | 1.78; the last client 2.48 | The role moved after 1.0 s |

In the last three, 95% of the rate was back within 2.3 s and the backlog gone within 3.3 s. Those clients
[gave up on a silent connection](../docs/clients.md#finding-the-primary) after a second. With ordinary password hashing, 256 clients on one
machine need 1.45 s after a crash; 2,000 need 2.0 s without it.

Six power losses at 10,000 a second, of the primary, of two nodes and of all five, lost none of 1,210,931 acknowledged payments.
These losses keep direct writes, so torn and unsynced pages and log are tested only on [simulated disks](../docs/guarantees.md).

## On one machine

Three nodes and `pgbench` shared one disk and 32 cores, with a million accounts and 512 MiB of cache each. The figures are from the stand-alone
drill from which `bench/drill.py` is derived, with 256 clients and phases of 8 s. Three alternated runs of `71beb40` and 0.2.1, as
median and range. Every check passed.

| `payments` | 0.3.0 | 0.2.1 |
|---|--:|--:|
| Top rate, a second | 13,510 (6,264 to 13,935) | 4,651 (4,109 to 4,669) |
| Primary's processor, µs each | 321 (314 to 331) | 539 (514 to 558) |
| p99 at 4,000 a second, ms | 12 (6.2 to 144) | 78 (5.4 to 788) |
| p99 in a backup, ms | 74 (11 to 459) | 6.7 (5.6 to 1,007) |
| Backup, s | 14.6 (5.9 to 22.8) | 9.7 (7.9 to 10.5) |
| Write outage, s | 0.14 (0.07 to 0.17) | 0.15 (0.13 to 0.17) |
| Rejoin, s | 1.1 (1.0 to 1.2) | 2.3 (2.0 to 4.3) |
| p99 in the rejoin, ms | 18 (17 to 31) | 21 (17 to 968) |
| Restore through replay, s | 4.8 (4.3 to 5.4) | 3.2 (2.6 to 3.7) |

The backup and the restore are slower than in 0.2.1. They come after the top phase, in which 0.3.0 wrote up to three times as much, and
the two causes have not been told apart.

### Beside PostgreSQL

The same drill on another such machine, at a fixed 2,000 a second. Tideline is `6f9eb07`, as the median and range of three runs. PostgreSQL 18.6
ran **once**, with 64 clients; no other count was tried. Every check passed.

| `payments` | 0.3.0 | PostgreSQL |
|---|--:|--:|
| Top rate over 8 s, logins included | 5,276 (4,889 to 11,486) | 3,675 |
| Primary's processor, µs each | 348 (332 to 356) | 1,597 |
| p99, ms | 45 (5.2 to 57) | 228 |
| p99 in a backup, ms | 7.7 (6.8 to 50) | 354 |
| Backup, s | 5.5 (5.3 to 9.4) | 14.9 |
| Write outage, s | 0.08 (0.08 to 0.14) | 1.0 |
| Rejoin, s | 0.6 (0.5 to 0.6) | 47.2 |
| Restore through replay, s | 6.1 (5.3 to 6.2) | 49.4 |

PostgreSQL's outage leaves out detection, and its longer rejoin leaves its restore more to replay. Tideline's top rate varies over twofold between runs
at the same processor cost, for a reason that is not known.

## Targets

| Target | Result | Why |
|---|---|---|
| Hold peak through the drill on five 8-core machines | **Missed** | 14,000 a second was held through three failovers, and 26,000 was not |
| Rejoin at peak in seconds | **Missed** | 6 to 7 s at 14,000 a second. The returning node's link limits it; [the journal](routes.md#rejoin) has the profile |
| Rejoin 50 times as fast as PostgreSQL 18 | Met on one machine, at 2,000 a second | 79 times. Not compared between machines |
| Several times PostgreSQL's rate | **Missed** on a shared disk | 1.3 to 3.1 times, at under a quarter of its processor time. Not compared between machines |
| No fault that payers feel for over 3 s | Met after a crash at 14,000 a second. **Missed** otherwise | After a limp the backlog took up to 3.3 s to clear. With full disks one failover took 11 s |
| 130 µs of the primary's processor for a payment | Met with eight at once. **Missed** singly | 120 and 188 µs |
| Half the processor time of 0.2.1 for a cached payment | **Missed** | 61 against 85 µs; see [the journal](threads-or-tasks.md) |
| p99 in a backup at most 1.2 times the quiet one | Met between machines. **Missed** on a shared disk | 0.9 and 1.1 times, and up to 40 |

## Schema changes

`bench/schema.py` times these as [the other statements](performance-0.2.1.md#single-statements) are timed, in milliseconds, on 50,000 and 2,000,000 rows. This is one run of 0.3.0, on a 32-core virtual machine
that other work kept fully busy. Its disk was shared too, so the short statements say little.

| | Tideline, small | PostgreSQL, small | Tideline, large | PostgreSQL, large |
|---|--:|--:|--:|--:|
| Index on an expression | 66 | 66 | 1,048 | 1,117 |
| Index with `INCLUDE` | 33 | 48 | 886 | 926 |
| Index with a pattern class | 41 | 63 | 970 | 1,398 |
| Index, concurrently | 33 | 80 | 759 | 1,359 |
| Adding a foreign key | 20 | 18 | 601 | 1,245 |
| Validating a check | 14 | 19 | 171 | 169 |
| Renaming a column | 2.1 | 8.7 | 1.4 | 3.9 |
| Dropping a column | 2.0 | 10 | 1.3 | 3.5 |
| Change of type, with a rewrite | 77 | 103 | 1,200 | 3,182 |
| The same, without | 1.8 | 10 | 2.6 | 5.0 |
| Bulk insert of children | 158 | 384 | 6,187 | 22,532 |
| Cascade from half the parents | 91 | 53 | 3,234 | 2,716 |
| Insert of a child | 2.5 | 8.8 | 2.0 | 1.7 |
| The same, all of one parent | 2.8 | 8.9 | 2.0 | 1.5 |
| The same, deferred | 2.8 | 7.1 | 1.8 | 1.5 |
| `FOR SHARE` of a row | 0.6 | 7.9 | 0.1 | 1.5 |

- A cascade is slower than PostgreSQL's. It removes index entries at once, which PostgreSQL leaves to `VACUUM`.
- `payments` with a key from its entries to its accounts kept 95% to 108% of its rate in three runs. The key adds 9% to a session's instructions.
- During builds on 10 million rows, under half the top rate, the payments' p99 was 23 ms against a quiet 21 ms. Those are medians of five.

## What clients and tools use

`bench/sql_clients.py` times these on Tideline and PostgreSQL 18, each with one synchronous standby. Small is 50,000 rows
and 50 tables; large is 1,000,000 rows and 1,000 tables. These are milliseconds from one run of 0.3.0 on a 32-core virtual machine
that other work kept at a load of 60 to 130. Runs differed up to threefold. Short statements show the mean of eight clients.

| | Tideline, small | PostgreSQL, small | Tideline, large | PostgreSQL, large |
|---|--:|--:|--:|--:|
| COPY in, with an enum and a domain | 69 | 105 | 565 | 1,406 |
| Totals by enum | 5.0 | 8.1 | 84 | 78 |
| A cursor `WITH HOLD` over all rows | 10.6 | 8.8 | 179 | 143 |
| A domain's new check | 9.2 | 12.8 | 46 | 102 |
| Creating the tables | 317 | 762 | 17,953 | 10,197 |
| Update of an enum and a domain | 4.7 | 6.9 | 4.1 | 4.7 |
| The same under an advisory lock | 5.9 | 3.7 | 3.1 | 2.6 |
| Advisory lock and unlock | 1.37 | 0.06 | 1.37 | 0.05 |
| The same, all on one key | 4.5 | 1.5 | 4.0 | 1.5 |
| A table's row in `information_schema.tables` | 0.77 | 0.04 | 1.26 | 0.05 |
| Its rows in `information_schema.columns` | 0.95 | 0.39 | 1.16 | 0.48 |
| `pg_dump --schema-only` | 41 | 102 | 236 | 311 |
| `pg_dump` | 60 | 120 | 633 | 642 |

- An advisory lock and a read of the catalog each wait for a standby's confirmation, which PostgreSQL does not. On so busy a
  machine that is most of their time.
- A DDL statement loads the whole catalog again, so its time grows with the number of tables: 18 ms on average on the way to 1,000.
