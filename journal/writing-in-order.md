# A primary that writes in order, and divides its own cache

**Problem.** 0.6.0's primary wrote nearly every leaf alone, and gave its edits a fixed quarter of the cache. [The account](disk-account.md) has 1.3 writes a payment for rows, where a standby needs 0.03 transfers for the same tables.
With stubs, most leaves never come into a frame, so only a merge can write them.

Figures are for one payment on aged rows (`bench/rig.py rows`, 2.5 to 3.5 million accounts, in memory on a crowded machine). They are single runs, so trust the counts.
KB are the node's own count of pages and log; patches and versions add about one. Transfers are estimates: reads that are not the merger's, writes likewise, and two for each group.

## One price for everything

The disk's scheduler charges a transfer 8 KiB beside its bytes. So a single read, a single write, and a page of a full group that is read and written all cost the same. That makes the choices comparable:

| Choice | Rule |
|---|---|
| Write a leaving page, or shelve it | Write it if that frees twice what the merger frees for the same cost |
| Merge at all | Only while the best groups cost at most one and a half single writes a page. Below that, 0.6.0's rule holds: the limit of a chain falls as memory fills |
| Edits or frames | Each chain ends in one write. A byte more spares chains × (the share of edits that joined a chain) ÷ memory. The sample that [packed pages](packed-pages.md) keep says what a byte of frames spares |
| Stubs | A byte spares the edits that stubs took ÷ their memory, less half a read for each chain. A standby doubles the price, since as primary it would need its frames back |

Memory moves by a sixty-fourth at a time, and only for a gain of a quarter.

## What each step gave

| A sixteenth cached, 203 MiB | Pages read | Written | Of those, merged | KB | Transfers |
|---|--:|--:|--:|--:|--:|
| 0.6.0, from the account | 3.8 | 1.2 | 0 | 43 | 5.1 |
| Merging without stubs, at a twelfth | 4.39 | 0.61 | | 41.9 | About 4 |
| Stubs without merging, with 1.5 million accounts | 1.94 | 1.6 | 0 | 30 | 3.5 |
| **Both** | 2.05 | 0.62 | 0.53 | **22.8** | **About 1.6** |
| Both, with a factor of one for single writes and gaps of one page | 1.95 | 0.60 | 0.40 | 21.8 | About 1.8 |

The last two are equal at 8 KiB a transfer. We took the one with fewer transfers, since rented disks are sold by those.

| Small caches: the primary's reads + writes; KB; a standby's KB | 1/32, 85 MiB | 1/64, 40 MiB | 1/128, 20 MiB |
|---|--:|--:|--:|
| 0.6.0 | 4.07 + 2.14; 52; 15 | 4.37 + 3.06; 62; 28 | 5.95 + 3.70; 80; 43 |
| Stubs with a fixed half of the edits' memory | 3.73 + 2.35; 51; 26 | 4.66 + 4.00; 72; 52 | 7.56 + 4.46; 99; 69 |
| Stubs by their price | 3.81 + 2.36; 52; 25 | 4.09 + 3.84; 66; 47 | 5.67 + 4.39; 83; 49 |
| **And refused edits counted, and a standby's price doubled** | 3.21 + 1.72; 41; 20, with 99 MiB | 4.47 + 3.23; 64; 32 | 5.20 + 4.12; 77; 44 |

At a thirty-second most written pages move in groups, so the transfers fall from 6.2 to about 2. Below that the primary is within 4% of 0.6.0, and a standby within 14%.
The last row's smaller two had three million accounts, and the others 3.5.

## Wrong guesses

- **That partial stubs can do no harm,** since a blind edit costs at worst what a read and a write did. It does, but their memory came from the inner nodes' frames.
- **That counting the edits that are kept tells what memory is worth.** Where memory is small most are refused and written at once, and those that share a write were not seen. The node then gave away memory that it needed.

## Also changed

- The merger took a thirty-second of all groups at once, which is a sixteenth of the edits: 1.3 GB of transfers at full size, as fast as the disk allowed. It now stops at the mark.
- To choose, it weighed every group. At 2 TB those are eight million, so it now weighs 16,384, from the classes in turn.
- A promoted standby merged two thirds of its edits at once, just when its frames were cold. It now keeps them, and gives way as reads show the need.

## Not built

Shorter headers. Of an insertion's 70 to 100 bytes, a position relative to the last and a packed body check would save 5 to 7 (arithmetic). That is 8% of the merges, or 0.6 of 23 KB, for a new format of the patch files.
