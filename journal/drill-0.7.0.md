# The drill: 7e0c3ef6 in turn with 0.6.0 (597764ff)

`TIDELINE_BIN=... bench/rig.py drill --fio-s 12`, with 7e0c3ef6's rig and load generator for both. Only fio, which runs afterwards, was shortened (30 s by default).
32-core EPYC, 128 GiB, 80 GiB of it written to beforehand, nothing else running, no warm-up, no other runs. **One of 7e0c3ef6's three runs failed.** It was not rerun.

| In their order | 0.6.0 | 7e0c3ef6 | 0.6.0 | 7e0c3ef6 | 0.6.0 | 7e0c3ef6 |
|---|--:|--:|--:|--:|--:|--:|
| Outcome | Passed | **FAILED** | Passed | Passed | Passed | Passed |
| `disk_carries` | 0.41 | - | 0.59 | 0.57 | 0.52 | 0.51 |
| Withheld by the host, % | 0.6 | **11.4** | 2.1 | 0.1 | 2.0 | 2.1 |
| Top rate, over 11 s | 34,651 | 36,602 | 39,358 | 51,046 | 52,940 | 60,067 |
| Its p99, ms | 35 | 37 | 30 | 25 | 23 | 26 |
| Quiet, 40,000 offered: rate | 40,764 | 38,859 | 30,788 | 41,983 | 29,304 | 40,049 |
| Its p99, ms | 3,116 | 353 | 2,713 | 1,028 | 4,194 | 2,182 |
| The primary's KB; transfers; µs | 18.7; 0.51; 194 | 15.4; 0.35; 181 | 18.6; 0.52; 190 | 16.6; 0.39; 154 | 17.9; 0.48; 174 | 15.7; 0.29; 151 |
| Backup: s; rate; p99, ms | 5.4; 46,242; 843 | 6.0; 22,755; 2,995 | 4.1; 25,010; 4,364 | 4.6; 40,096; 16 | 4.1; 27,418; 5,426 | 4.6; 45,741; 665 |
| From the kill to the next write, s | 0.07 | 0.07 | 0.06 | 0.05 | 0.06 | 0.04 |
| The slowest client's pause, with the 1.5 s freeze, s | 1.76 | - | 1.76 | 1.75 | 1.79 | 1.78 |
| **Rejoin: serves, under 1 s behind, s** | 8.8 | **Never** | 38.1 | 5.3 | 20.3 | 1.6 |
| **Whole, s** (the rig's clock) | 9.2 | **Never** | 38.5 | 15.3 | 20.7 | 18.8 |
| The node's own `seconds`; `whole_seconds` | 8.6 | - | 37.8 | 4.4; 14.7 | 20.1 | 1.4; 18.0 |
| GB copied | 0 | - | 0 | 3.2 | 0 | 2.8 |
| Payers meanwhile: rate | 40,020 | - | 39,988 | 40,008 | 39,991 | 40,003 |
| **Their p99, ms** | 224 | 3,875 in the last sample | 36 | 27 | 20 | 81 |
| Worst delay of a standby, s | 0.19 | 1.89 | 0.19 | 0.19 | 0.18 | 0.18 |
| Restore, s | 20.2 | - | 20.3 | 16.0 | 19.1 | 18.1 |
| The most memory of a node, MiB | 2,308 | 2,008 | 2,443 | 1,846 | 2,181 | 1,885 |

Five runs passed every check (answers, books, payments, pages, divergence, restore). Rates above 40,000 are a backlog being worked off.
Only *serves* lies clearly outside 0.6.0's range, in the two runs that got there. *Whole*, the payers' p99 and the top rate overlap it.

## The failed run

It ended in "Paying on for 10 s, then starting n1 under that load", after 214 s in all, with:

    the machine is out of memory; GiB in files: kept 54.2, repo/log 32.8, pages 14.4, repo/backups 4.2, repo/runs 4.0, log 3.1, patches 1.9, other 0.3, spare 0.1

- The rig had not seen n1 under a second behind (no `serves_s`). n1 was up and took logins. Its last lines: `health.well`, a login, and 0.5 s later `health.limping`, "its log disk delays work by 39 ms, against 3.1 ms on the other nodes".
- Warnings: `flow.limited` 3, `space.filling` 5, `health.limping` 10, `worker.held` 3. No other run had `worker.held`.
- **No check of books, pages or payments was reached,** so it shows neither a loss nor its absence.
- Estimate: the rig keeps all log from the backup on, in memory, so a long rejoin fills the machine. 32.8 GiB is about 105 s at peak, so n1 had probably been rejoining for over a minute.
- The cause is not known. The host withheld 11.4% of the processor (621 s of waiting, against 8 to 146 in the others), which may explain it. A rejoin that does not catch up on a slow disk, or kept log (54 GiB on four nodes) that is not collected meanwhile, is not ruled out. The logs went with the machine.

[Filling a gap](filling-a-gap.md#the-failed-drill) has the likely cause, and its fix.
