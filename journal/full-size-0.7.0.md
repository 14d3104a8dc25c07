# Full size, in turn with 0.6.0

**Question.** [Stubs](leaf-stubs.md), [writing in order](writing-in-order.md), [cheaper collecting](cheaper-collecting.md) and [spare time](spare-time.md) were each measured alone, or at smaller sizes. What do they give together, with 20 GB on one disk?

| With 40,000 offered; median of three | 0.6.0 | e737b427 | Target | |
|---|--:|--:|--:|---|
| The primary's transfers for a payment | 1.86 | 0.40 | 0.7 | Met |
| Its KB | 36.5 | 14.9 | 18 | Met |
| Room on the disk, GB | 40.9 | 48.5 | No more | **Missed** by 19% |
| Payments a second | 21,141 | 39,348 | Twice | **Not shown.** The medians give 1.9, which is all that the offer allows. Flat out, those of the first minute give 1.6 |
| p99, s | 27 | 5.9 | 0.025 | **Missed,** also in the two runs with a `disk_carries` above 0.6, for which it is meant |

`fio` found the disk faster after each run of e737b427 than after the run of 0.6.0 before it, which may flatter the rates. In the first pair the two were alike, and the gain was 1.9. Ten minutes at peak were not run.

## Method

0.6.0 is 597764ff. The two ran in turn, 0.6.0 first, on a virtual machine with 32 cores of an AMD EPYC, 128 GiB and one virtual disk with 79 GB free. Nothing else ran on it,
and 80 GiB of its memory were [written to beforehand](cost-of-0.6.0.md#method). There was no warm-up, and there were no other runs.
Both are plain builds in batches, with their default settings. Both used the rig and the load generator of e737b427:

```sh
TIDELINE_BIN=FOLDER_OF_THE_PROGRAM bench/rig.py full-size --fio-s 12
```

Later fixes were not measured. Some of them change the waits of the merger and the collector, and the places of pages.

## Every run

All six passed: every answer was right, both nodes' books balanced and held every acknowledged payment, and their pages were the same.

| In their order | 0.6.0 | e737b427 | 0.6.0 | e737b427 | 0.6.0 | e737b427 |
|---|--:|--:|--:|--:|--:|--:|
| `disk_carries` | 0.48 | 0.49 | 0.40 | 0.66 | 0.59 | 0.65 |
| Loading, s | 60 | 57 | 63 | 81 | 58 | 64 |
| The first 45 s, flat out, a second | 23,353 | 37,561 | 19,309 | 30,421 | 23,345 | 34,010 |
| Their p99, ms | 151 | 99 | 148 | 124 | 163 | 124 |
| Their KB; transfers | 27.8; 1.62 | 16.8; 0.62 | 29.7; 1.72 | 18.5; 0.75 | 27.8; 1.62 | 16.2; 0.51 |
| The next 15 s | 17,061 | 35,866 | 35,975 | 49,087 | 34,975 | 56,498 |
| Their p99, ms | 170 | 51 | 81 | 68 | 94 | 46 |
| Their KB; transfers | 21.0; 1.43 | 10.7; 0.21 | 20.7; 1.33 | 10.9; 0.20 | 24.1; 1.52 | 11.9; 0.31 |
| **The last 40 s of a minute with 40,000 offered** | **20,700** | **39,348** | **22,009** | **36,616** | **21,141** | **39,967** |
| Its worst and best 5 s, thousands a second | 15; 33 | 27; 69 | 13; 39 | 25; 58 | 13; 35 | 29; 77 |
| Its p50; p99, counted from when a payment was due, s | 16.8; 26.5 | 1.8; 5.9 | 20.1; 27.0 | 3.9; 7.9 | 17.8; 29.8 | 1.1; 5.0 |
| The p99 of its last 5 s | 27.0 | 0.65 | 27.0 | 8.1 | 29.8 | 0.04 |
| **The primary's KB; transfers** | **35.6; 1.82** | **14.7; 0.36** | **37.1; 1.86** | **14.9; 0.40** | **36.5; 1.86** | **16.0; 0.44** |
| Of those KB, written | 17.2 | 12.1 | 17.6 | 12.3 | 17.4 | 12.7 |
| Its pages read; written | 1.09; 0.53 | 0.14; 0.23 | 1.10; 0.53 | 0.12; 0.22 | 1.11; 0.52 | 0.21; 0.27 |
| Its µs | 188 | 148 | 204 | 154 | 197 | 143 |
| The standby, in memory: `own_kb`; µs | 20.7; 71 | 16.3; 70 | 20.8; 73 | 16.7; 74 | 20.1; 74 | 16.0; 66 |
| Its worst delay, s | 0.20 | 0.19 | 0.22 | 0.21 | 0.23 | 0.19 |
| Payments in the whole run, millions | 2.67 | 4.67 | 2.78 | 4.28 | 2.82 | 4.84 |
| **Room on the disk afterwards, GB** | **40.9** | **48.3** | **40.0** | **48.5** | **41.2** | **48.9** |
| Kept log in that, GiB | 26.2 | 34.8 | 25.7 | 34.6 | 26.0 | 34.6 |
| The most memory of a node, MiB | 2,808 | 3,014 | 2,796 | 2,892 | 2,751 | 3,013 |
| Processor time that the host withheld, % | 0 | 0 | 0 | 3.8 | 0 | 0.1 |

## Before spare time

9af63caf had run in the same way on another such machine, with 30 s of `fio`. Those six runs passed too.

| With 40,000 offered | 0.6.0 | 9af63caf |
|---|--:|--:|
| `disk_carries` | 0.53; 0.44; 0.50 | 0.59; 0.49; 0.51 |
| Payments a second | 21,027; 17,609; 17,757 | 35,498; 37,065; 28,371 |
| p99, s | 31.0; 34.2; 30.4 | 10.9; 10.6; 12.0 |
| The primary's KB | 35.1; 35.9; 34.3 | 19.5; 18.9; 19.2 |
| Its transfers | 1.81; 1.82; 1.78 | 0.41; 0.46; 0.43 |
| Room, GB | 40.4; 40.9; 39.2 | 44.8; 45.5; 44.3 |
| The first minute, flat out: the median | 23,700 | 40,100 |

So a payment has since lost 4.3 KB, for 3.7 GB more room. **The gain over 0.6.0 in the rate has not grown:** flat out it was 1.7, and is 1.6. 0.6.0 was slower on that machine, so the rise from 35,500 to 39,300 may be the disk's.

## What is left

- **Two runs kept up on the whole, but none steadily.** For 20 to 25 s on end, each took only 25,000 to 38,000 a second. Two then worked their queue off, and one ended 8 s behind.
  Peak now writes about 490 MB/s, and [a bad spell](spare-time.md#the-disk) takes about 350.
- **The start is still slow.** The first 15 s after loading gave 16,000 to 25,000 a second.
- **The room grew by 7 to 9 GB,** all of it kept log. These runs do not say how much of that is due to the greater number of payments, and how much to collecting later.
