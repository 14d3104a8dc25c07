# Full size, in turn with 0.6.0

**Question.** [Stubs](leaf-stubs.md), [writing in order](writing-in-order.md) and [cheaper collecting](cheaper-collecting.md) were each measured alone, or at smaller sizes. What do they give together, with 20 GB on one disk?

| With 40,000 offered; median of three | 0.6.0 | 9af63caf | Target | |
|---|--:|--:|--:|---|
| The primary's transfers for a payment | 1.81 | 0.43 | 0.7 | Met |
| Its KB | 35.1 | 19.2 | 18 | **Missed** |
| Room on the disk, GB | 40.4 | 44.8 | No more | **Missed** by 11% |
| Payments a second | 17,757 | 35,498 | Twice | **Not shown.** The medians give 2.0, but the means 1.8, and the pairs 1.7, 2.1 and 1.6 |
| p99, s | 31 | 10.9 | 0.025 | **Missed.** No run held 40,000 |

Flat out, the medians of the first minute give 1.7 times the rate. The target for p99 is meant for a `disk_carries` of 0.6 or more, which no run had. Ten minutes at peak were not run.

## Method

0.6.0 is 597764ff. The two ran in turn, 0.6.0 first, on a virtual machine with 32 cores of an AMD EPYC, 128 GiB and one virtual disk with 79 GB free. Nothing else ran on it,
and 80 GiB of its memory were [written to beforehand](cost-of-0.6.0.md#method). There was no warm-up, and there were no other runs.
Both are plain builds in batches, with their default settings. Both used the rig and the load generator of 9af63caf:

```sh
TIDELINE_BIN=FOLDER_OF_THE_PROGRAM bench/rig.py full-size
```

## Every run

All six passed: every answer was right, both nodes' books balanced and held every acknowledged payment, and their pages were the same.

| In their order | 0.6.0 | 9af63caf | 0.6.0 | 9af63caf | 0.6.0 | 9af63caf |
|---|--:|--:|--:|--:|--:|--:|
| `disk_carries` | 0.53 | 0.59 | 0.44 | 0.49 | 0.50 | 0.51 |
| Loading, s | 62 | 58 | 64 | 66 | 67 | 65 |
| The first 45 s, flat out, a second | 20,481 | 34,839 | 23,175 | 38,618 | 21,533 | 26,569 |
| Their p99, ms | 163 | 105 | 128 | 101 | 191 | 180 |
| Their KB; transfers | 30.0; 1.69 | 17.6; 0.67 | 27.8; 1.62 | 15.7; 0.47 | 28.5; 1.65 | 20.0; 0.84 |
| The next 15 s | 33,454 | 58,593 | 33,162 | 44,631 | 19,196 | 29,981 |
| Their p99, ms | 110 | 50 | 126 | 71 | 170 | 88 |
| Their KB; transfers | 20.9; 1.35 | 15.3; 0.35 | 23.7; 1.50 | 17.2; 0.49 | 20.3; 1.33 | 9.9; 0.12 |
| **The last 40 s of a minute with 40,000 offered** | **21,027** | **35,498** | **17,609** | **37,065** | **17,757** | **28,371** |
| Its worst and best 5 s, thousands a second | 13; 39 | 26; 63 | 10; 32 | 22; 69 | 12; 33 | 11; 46 |
| Its p99, counted from when a payment was due, s | 31.0 | 10.9 | 34.2 | 10.6 | 30.4 | 12.0 |
| **The primary's KB; transfers** | **35.1; 1.81** | **19.5; 0.41** | **35.9; 1.82** | **18.9; 0.46** | **34.3; 1.78** | **19.2; 0.43** |
| Its pages read; written | 1.08; 0.53 | 0.22; 0.33 | 1.09; 0.53 | 0.24; 0.30 | 1.07; 0.53 | 0.17; 0.30 |
| Its µs | 185 | 141 | 241 | 139 | 203 | 147 |
| The standby, in memory: `own_kb`; µs | 21.4; 69 | 17.0; 71 | 20.7; 91 | 16.9; 69 | 21.5; 80 | 18.0; 72 |
| Its worst delay, s | 0.18 | 0.18 | 0.31 | 0.30 | 0.18 | 0.88 |
| Payments in the whole run, millions | 2.64 | 4.46 | 2.61 | 4.48 | 2.48 | 3.62 |
| **Room on the disk afterwards, GB** | **40.4** | **44.8** | **40.9** | **45.5** | **39.2** | **44.3** |
| The most memory of a node, MiB | 2,761 | 2,968 | 2,777 | 2,864 | 2,821 | 3,031 |
| Processor time that the host withheld, % | 0.1 | 0.1 | 1.0 | 0.8 | 0.4 | 0.8 |

## What is left

- **Bytes now set the rate.** At the fixed rate 0.6.0 moved 610 to 740 MB/s, and 9af63caf 545 to 700. At 19.2 KB, 40,000 payments need 770 MB/s, which is more than [a bad spell](disk-spells.md) gives.
- **The start is still slow.** The first 15 s after loading gave 13,000 to 28,000 a second.
- **The room grew by 4 to 5 GB.** These runs do not say how much of that is due to the greater number of payments, and how much to collecting later.

0.6.0 was slower here than in [its baseline](baseline-0.6.0.md), where it carried 21,000 to 23,200. Beside that, the gain would be 1.7.
