# Where a large value should live

**Problem.** Every node writes a 7 KiB receipt twice: to its log, and later to a page. The aim on one ordinary disk is 40,000 payments a second,
at 22 KB and 1.6 transfers each. Today a payment takes 33 to 36 KB and 2.6 to 2.9, and the top is about 27,000. Two cures were prototyped:
[the log as the value's home](value-in-log.md), and [the value written once, to its page](value-in-page.md). Neither is in the product, which has [a third way](logged-pages.md).

**Finding.** The log is the faster, by 10% in batches and 17% singly, and rejoins sooner. The page way failed `compare` in two runs of three, for a reason
that is not known. Neither comes near the aim, since most transfers are reads of leaves. Of the two, the evidence is for the log.

## Head to head

A quiet 32-core EPYC ran the two in turn, with one harness: `bench/values.py` of the page prototype, which also printed the median and the machine's time.
It was the disk rig at half size: 1,000,000 accounts, 512 MiB of cache and a `redo_distance` of 1 GiB. Each receipt had been replaced at least three times on average.
Phases took 7 s. Both were set to a third more space (`TIDELINE_GAPS=35` for pages), and both caught up by log, after 10 s away at 20,000 a second.

| Runs 1; 2; 3 | Log | Page |
|---|--:|--:|
| Top rate, eight in a round trip | 29,300; 28,971; 30,348 | 28,124; 26,730; 26,145 |
| Top rate, singly | 19,827; 19,455; 19,812 | 16,777; 17,217; 16,863 |
| At 20,000 a second: p99, ms | 10.2; **21.6**; 11.7 | 11.9; 13.4; 12.2 |
| The same: median, ms | 4.2; 5.2; 4.6 | 6.0; 6.5; 6.3 |
| At the top, for a payment: KB read + written | 19.4 to 19.5 + 13.9 | 15.6 + 12.3 to 12.4 |
| Transfers: reads + writes | 2.15 to 2.16 + 0.28 | 1.90 + 0.55 to 0.56 |
| The primary's µs | 165; 163; 155 | 160; 166; 174 |
| A standby's µs | 49; 46; 44 | 41; 42; 43 |
| The machine's µs | 385; 373; 361 | 349; 360; 372 |
| Pages, values and log in use, GB | 4.4 to 4.5 | 4.6 to 4.7 |
| Rejoin, s | 3.6; 3.9; 4.0 | **8.1**; 5.5; 5.3 |
| Its transfers, thousands | 52; 49; 57 | 125; 90; 82 |
| Then `compare`, the books and every receipt | Right in all three | **Out of time; failed; failed** |

- **No page run got through its checks.** The first met the run's limit of 135 s after its rejoin. In the others `tideline compare` exited with status 1, and its message
  was cut off. So either pages differed or the comparison was cut short. The books and receipts were then not read. Its small drills had passed.
- The log's pass proves less: its `compare` does not see values, though every receipt was read on every node. No backup or restore was run; the log's restore fails by design.
- The host held back the processors for 24 to 36 core-seconds in each page run, and for 4, 50 and 4 in the log's. The log's worst p99 came with the 50, and that run still had the higher rates.
- Today's way was not in this series. On another such machine, in one run at this size, it gave 21,900 in batches, 16,900 singly and a rejoin of 14.5 s, where the log gave 26,000, 15,000 and 4.1.
  So it is not shown that either gains singly. Appended receipts and the memory rig were not run here.

**A wrong guess:** that fewer bytes would win. The page way moves 28 KB against 33, in as many transfers, and is slower. Its median commit is 1.7 ms longer,
which fits its two syncs in a row, but that was not isolated. With 64 clients that each wait, a longer commit is a lower rate.

## Risks and work

| | Log | Page |
|---|---|---|
| A commit | One write, as today | Two files, both synced |
| What is new | A second kind of data, a ledger of it, and a collector | Log segments with references, void pages, and a horizon for reuse |
| Backups, restore, resync, `compare` | All must learn to carry values; none does yet | Keep their formats |
| Where a mistake loses data | The collector, or a copy that omits values | Crash recovery, or a page reused too early. The node's own log no longer mends a value |
| Running costs | The collector moves 7.2 KB for the 8.2 saved. Values lie on the log's disk | Scattered writes in the commit and the rejoin. The gain shrinks at low rates |
| Work | More, and wide: every way of copying a node | Less, but deep: the flush and recovery |

Both end the way back to 0.4.0, and neither has met a power cut or the simulator.

## What neither solves

A payment reads two leaves: 1.9 transfers and 15.6 KB, even with no receipt in the cache. That alone is over the aim of 1.6 transfers. Without those reads the log would take
about 18 KB and 0.5 transfers, and the page way 12 KB and 0.55. Denser leaves need neither design, so they come first.

## The choice

The log. It won on rate, median and rejoin in every pair of runs, and it leaves the commit and crash recovery as they are. The page way stays out while its failure
of `compare` is unexplained.

At first neither was built, since the log's lead was small for its price: a ledger, and a change to every way of copying a node. That price was a wrong guess.
[A record can stand for a page](logged-pages.md), which needs neither, and that is what was built.
