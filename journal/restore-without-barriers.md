# Restore: no barriers, resuming, reusing a folder, and short chains

In 0.3.0 (d8d19d6) a restore replayed on one to three of eight cores, took up to 700 MiB more memory than the manual said, began
again from nothing when interrupted, and read every page of every backup in a chain. 23c3560 changes all four.

## Speed

Seconds of `tideline restore` on a virtual machine with 8 cores; repository and new folder on one disk. That disk gave fio 2.7 to 3.4 GB/s
of writes to a new file, and 4.0 GB/s mixed. Both repositories were made by 0.3.0: a backup of 1.5 GiB, then 5.5 GiB of log with
receipts, or 2.5 GiB without. Old and new ran in turn, and their page files had the same checksum each time.

| Log | `cache_size` | 0.3.0 | 23c3560 | Peak memory, MiB | Disk moved, GiB |
|---|---|---|---|---|---|
| `receipts` | 64 MiB | 17.8, 16.7, 15.7 | 9.4, 9.1, 9.6 | 298, 262 | 20.8, 20.3 |
| `receipts` | 1 GiB | 14.2, 14.0, 16.0 | 7.1, 9.1, 8.4 | 1747, 1039 | 20.4, 18.2 |
| `ledger` | 64 MiB | 8.2, 8.6, 8.5 | 6.6, 6.3, 6.2 | 278, 275 | 12.5, 12.2 |
| `ledger` | 1 GiB | 5.4, 5.1, 5.2 | 3.7, 4.2, 3.8 | 1658, 1072 | 8.6, 7.6 |

The goal was 2.5 times as fast, or 80% of the disk. It reached neither: it moves 2.0 to 2.6 GB/s, 50 to 65% of fio's mixed figure.

What each change gave, in single runs at 1 GiB. The machine drifted by a fifth within minutes, so small steps mean little.

| Step | `receipts` | `ledger` |
|---|--:|--:|
| 0.3.0 | 12.8 | 5.3 |
| One pool of threads, no rounds; one parse for sorting; positions kept beside the pages | 10.3 | 4.4 |
| Not held back by the disk's window | 6.8 | 3.4 |
| 10 threads, not 16, whose buffers took half the memory | 5.8 | 2.7 |
| Homes for the busiest zones, not the first to ask | 5.9 | 3.1, with 15% fewer bytes |
| Twice the least memory for lists | 7.1 to 9.1 | 3.7 to 4.2, with 9% more bytes |
| That undone, and homes ranked over 256 sweeps, not two (967b73f; in turn with the row above, then at 8.2 to 8.8 and 3.8 to 3.9) | 7.7, 7.6, 8.0 | 3.5, 4.1, 3.5 |

**The wrong guess.** The barriers between rounds looked like the whole cause, and removing them gave a fifth. The disk had only
three to six requests in flight. Scratch writes of up to 64 KiB count as cache misses, they got slower under load, and so the window that
protects commits stayed shut, in a process that has no commits. `backup verify` still keeps the window.

**What is left.** Processor time would allow 2.5 GB/s of `ledger` log. The bound is the disk: a zone without a home costs up to four bytes
for each byte of log. Scratch files larger than their zones would bring that towards two, but the manual promises no more
scratch space than the pages take. Each thread has at most 2 MiB in flight. With 8 GiB, where all fits, single runs showed no gain
(3.5 and 2.8 against 3.6 and 2.9): touching fresh memory and the last write of all pages overlap nothing. With all files in memory, `receipts` took 5.1 against 19.6 and 12.9; that series was
abandoned, since the machine took seconds for each fresh GiB.

## Resuming

| Option | Verdict |
|---|---|
| Make the scratch files durable | They are overwritten once applied, so each reuse would need a sync of the pages first |
| Note a position for each zone, and no more | A cold zone is never written, so replay would begin at the backup |
| Write every zone out once in twice the data's size of log, and note positions by slice (chosen) | A crash repeats one leg at most. In the last pass, which is all of a restore with little log, it notes every 2 GiB |

Pages written after the last note may be torn. Replay mends any mixture of versions, so nothing has to be undone.

## Reusing a folder

The same positions, found by reading the folder. A piece is the smallest thing that can be fetched and authenticated, so scattered payments
for long after the target leave little to keep. It takes a flag, since a mistyped path must not replace a node's data.

A first version kept blank pages of a newer folder, as never written. But a folder that was itself restored has blanks where its backup
left free pages out, and at an earlier target those may be alive. It is [the free page](bugs/free-pages.md) again, the other way
round. Reading found it, and a test then showed it. Such slices are now fetched.

It also refused some folders after a clean stop: clean-up had logged 35 bytes after the last archived commit. Only commits count now.

## Chains

| For one full backup and six incrementals | MiB read | Against a full one |
|---|--:|--:|
| 0.3.0 | | 5.8 |
| Newest first; incrementals fill up slices that half changed, but leave out unchanged free pages | 301 | 2.3 |
| Those free pages stored as blanks (chosen) | 184 | 1.33 |

The last incremental alone has 180 MiB, against 133 for the full backup: it must hold the pages that were written and then freed.
Slices of which under half changes each time are still read from each backup, at worst four times their size in all.

Reading single pages was turned down. An object has one checksum and one tag, 0.3.0 must read the format, and in S3 a request costs more than
the pages that it would skip.
