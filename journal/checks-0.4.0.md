# The checks and figures of 0.4.0

[The manual](../docs/performance.md) has the method. This entry sets its runs beside those of earlier releases, and lists the fault runs.

## Five machines, alternating with 0.3.0

`cc360cd` against `d8d19d6`, from the same aged folders, which 0.3.0 had made. One pair for each leader; every key was checked.

| | 0.3.0: n1, n3, n4 | 0.4.0: n1, n3, n4 |
|---|---|---|
| Flat out, payments a second | 16,500; 16,900; 10,800 | 18,800; 21,200; 13,000 |
| Its p99, ms | 602; 590; 422 | 237; 191; 247 |
| The primary's µs for a payment | 187; 193; 172 | 173; 186; 175 |
| Its reads for a payment | 0.85 in each | **1.14; 1.12; 1.13** |
| Its writes | 0.68; 0.70; 0.73 | 0.74; 0.72; 0.75 |
| Worst quiet p99 at 20,000, ms | 257; 105; not held | **422; 219**; not held |
| Worst p99 in a backup, ms | 360; 289 | 262; 124 |
| The archive behind in it, s | 12.2; 24.3; 3.0 | 0.8; 1.9; 0.5 |
| The backup, s | 21.5; 30.6; 13.6 | 26.0; 22.0; 29.6 |
| Rejoin, s | 22.1; 20.4; 14.7 | 9.9; 11.1; 9.6 |
| p99 in it, ms | 4,031; 3,724 | 131; 4,278 |
| One in a round trip, on other machines; a second | 13,200; 10,000; 18,500 | 16,100; 14,000; 19,900 |
| Without receipts, likewise | 52,600; 42,300; 58,200 | **45,500**; 42,300; 59,500 |

The extra reads are those of a cache that now [holds the pending edits too](pending-edits.md#the-primarys-share-of-the-cache-on-five-machines).

An earlier pair, on `4496550`, gave 19,000 against 21,500 and rejoins of 15.9 against 12.8 s. In it the archive fell 37 s behind, against 9. Its duty moved six
times, as the rota takes a holder that loses ground for a broken one, and flow control takes an archive that stands still for one that is away. That is not mended.

Three sets of machines were drawn. On the first, other tenants took up to 55% of a leader's processor time, and its rates were not used.

## One machine, alternating

Three runs each, as median and range.

| `c99e153` | 0.3.0 | 0.4.0 |
|---|--:|--:|
| Cold, eight in a round trip: a second | 24,600 (21,900 to 24,800) | **17,000** (16,900 to 19,900) |
| Its p99, ms; the primary's µs; the standby's | 61; 155; 54 | **121**; 161; 59 |
| Cold, singly: a second | 24,700 (23,100 to 25,100) | **19,600** (19,600 to 24,000) |
| Its p99, ms; the primary's µs; the standby's | 68; 232; 57 | **148**; 223; 53 |
| Cached, no receipt: a second; the primary's µs | 145,000; 45 | 154,000; 42 |
| p99 at 1,000 a second, ms | 3.8 | 3.5 |
| Idle: share of a core; threads | 1.75%; 35 | 2.0%; 44 |
| Scale model: the primary's reads and writes | 4.46, 4.70 | 4.50, 3.67 |
| The standby's | 1.24, 2.74 | 0.72, 1.58 |
| A second | 4,800 (4,100 to 5,300) | 4,500 (3,700 to 6,000) |

**The cold rows are a loss, and its causes were not separated.** Pending edits now take up to a quarter of the cache, where 0.3.0 kept up to half as much again beside it. Flow control
no longer lets a run of 7 s borrow from the standby. And checkpoints aim at a quarter of the redo distance, on a disk that both nodes share.

| `e0587a8`, in the drill, without TLS | `cb67008` | 0.4.0 |
|---|--:|--:|
| `ledger`, five nodes: top rate | 93,600 (91,100 to 95,900) | 89,800 (87,700 to 93,200) |
| At 40,000: backup, outage, rejoin, restore; s | 0.6, 0.27, 1.8, 2.3 | **1.2**, 0.04, 1.1, 0.9 |
| Its memory, GiB | 1.30 | **1.83** |
| `payments`, three nodes: top rate | 4,600 (4,100 to 4,700) | 12,200 (12,100 to 12,200) |
| At 3,000: backup, outage, rejoin, restore; s | 1.3, 0.11, 11.6, 4.3 | **2.3**, 0.03, 1.1, 1.1 |

## What the fixes cost

The drill's `ledger` on an idle 32-core machine: five nodes, a million accounts, 2 GiB of cache, 10,000 a second offered for 15 s, 200,000 diverged rows.
Three runs each, alternated. The gap also holds the speed work that came before the fixes.

| | `d8d19d6` | `eaef651` |
|---|---|---|
| Top rate, a second | 66,244; 61,147; 63,434 | 66,670; 62,777; 64,154 |
| Quiet p99, ms | 2.7; 2.8; 2.8 | 2.5; 2.9; 2.4 |
| Rejoin, s | 0.4 in each | 0.5; 0.4; 0.4 |
| p99 in it, ms | 5.2; 4.7; 6.6 | **11.8; 8.8; 9.0** |
| Backup, s | 0.4; 0.3; 0.3 | **0.7 in each** |
| Peak memory, GiB | 0.83 | **1.1** |

An earlier set, on `c4e3e39`, was alike: 56,737 to 67,241 a second, and a p99 of 9.7 to 11.8 ms in the rejoin.

## Fault runs

Torture runs are several shards side by side on a crowded machine, with their seconds summed.

| Check | Commit | Seeds | Size | Failed |
|---|---|---|---|---|
| Torture | `cf9a820` | 400 to 405 | 2,160 s, 848 faults, 205,839 writes | None |
| Torture | `414d4ab` | 500 to 509 | 3,654 s, 1,691 faults, 461,241 writes | None |
| Simulation | `414d4ab` | 2,805, from 200000 | 807,751 writes | None |
| [From a record](../tests/promises/README.md) | Up to `e0587a8` | Eleven runs | 181 faults, 316,129 writes, 114 restores | 8 |
| The same | `49c2b4a` | 9 | | 9 |
| The same | `414d4ab` | 13 | 15 faults, 24,385 writes, 16 restores | None |
| The same and `tideline-load`, on five machines | `bd4c1e3`, `49c2b4a`, `e0587a8` | | 6 cuts, 19 power losses, 5.7 million payments | None |
| Torture | `83e8d13` | 27100 to 27111 | 4,207 s, 2,240 faults, 629,896 writes | 27105 |
| Simulation | `83e8d13` | 600, from 2701000 | 185,249 writes | None |
| The outside check from a record | `b5b637f` | 270101 to 270103 | 900 s of ordinary episodes | None |
| The same, with damage and losses | `b5b637f` | 270104 | | Not judged |
| Torture | `4e35859` | 27200, and 27202 to 27211 | 4,130 s, 1,878 faults, 497,464 writes | 27200 |
| Simulation | `4e35859` | 1,500, from 2702000 | | 2703298 |
| The three failures at scale | `ea24cb7` | | A checkpoint of 300 s at 40,042 a second; 20 rewinds; 100,000 pages | None |
| Torture | `5dd3d27` | 27300 to 27303 | | [27303](bugs/a-count-went-into-an-old-copy.md) |
| Torture, stopped after its first round | `4b23166` | The even ones, 27300 to 27310 | | [27302](bugs/slow-election-passed-for-a-clock-step.md) |
| Torture | `27f8f37` | 27400 to 27407 | 2,749 s, 1,561 faults, 476,176 writes | None |
| Simulation | `4f91d2c` | 800, from 2801000 | | None |
| Torture | `eaef651` | 27300 to 27311 | 4,585 s, 1,581 faults, 364,110 writes | None |
| Simulation | `eaef651` | 1,000, from 2802000 | | None |
| From a record, by a tester who wrote no fix; it reaches 76 of the 191 listed promises | `eaef651` | 71548, 71551 to 71553 | 162 episodes, 108,975 writes | None |
| Two of the three failures at scale | `eaef651` | | 20 rewinds; 100,000 pages | None |

- **Seed 27200** reported a `wrong successor`. The named node did take over, and gave way 0.3 s later because its disk was slow on the crowded machine. Nothing was lost. [Fixed since](bugs/named-successor-gave-way-at-once.md).
- **Seed 2703298** was stuck. A standby restarted as it joined the sync set, etcd's answer was late, and the primary was then lost. Both standbys wait for its log, since the record named the former process. [Fixed since](bugs/restarted-standby-did-not-vouch.md).
- **Seed 27105** met a wait, and lost nothing. [Fixed since](bugs/restart-waited-for-a-witness.md), unless etcd restarts too.
- **Seed 270104** stuck where a killed node never logged a restart, and its judge then crashed. The machine's load was 150, and that harness gives a start 3 s; the cause is not proven.
- **Seed 8** reported deleted log, with `standby_log_limit` set. That is the manual's stated exception.
- **Seed 9:** a restore that reused a folder left a page that counted as damaged. `b30489f` mends it; see [kept pages](bugs/kept-pages.md).
- The short form of that check failed once on `d6416c5`. A restore was killed after it had finished, but before it had removed its note of progress, and the next run refused
  the folder. The note now goes first.
- On five machines, standbys that fell behind together never caught up, and a failover then took 10 s. `5cd8106` mends it. In the last run there the checker died
  while it made its tables, so only the load's own check and `compare` judged it. That run also slowed to half its rate after a triple power loss, for a reason not found.

The torture run starts `d8d19d6` unmodified, and finds a fault of each of its first three kinds there:

| Kind | Episode | Runs that found it |
|---|---|---|
| An optimization trusts one file | `older_control_file` | 3 of 3 |
| Silence is taken for absence | `stale_repository` | 3 of 3 |
| An answer leaves without its proof | `quiet_deposition`, which asks a deposed primary from a transaction that has written | 2 of 2 |

Reading found more than running did. After thousands of clean seeds, readers who had not written the code found ten faults in [the page store](pending-edits.md) and five in
[restores that keep pages](bugs/kept-pages.md). Several would have lost a write or given a wrong answer. A second reader of the page store found four that the first had not, so more are likely.

Under the address sanitizer, 1,500 waiters for one table never got through: each searched for a deadlock under the one lock, and began again before the others had done.
A waiter now rests for as long as all sessions' searches would take.
