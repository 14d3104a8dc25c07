# Frames on a saturated disk

**Problem.** With the primary's disk flat out, the slowest 1% of payments waited 180 ms for frames. In the disk rig a payment waited 0.7 to 0.9 ms
for them on average, as long as for its reads. The three evictors were busy 93% of the time, and a batch of 64 pages took them 5 to 6 ms.

**Cause.** Reading ahead had 160 places in the kernel's queue, and the evictors 64. But each read needs a frame, so reads that outrun the
writes only move the wait to the line for frames. That line is unfair: a running session takes a freed frame first, and the one that was woken goes to the end again.

## The options

The disk rig's shard on a quiet 32-core EPYC, flat out. Each option was switched on alone for 4.5 s, in random order, in each of three runs
(`bench/x_variants.py` in [the patch](prototypes/rows-frames-workers.patch)). Waits are µs for a payment.

| Option | Thousands a second | p99, ms | Wait for a frame | For the flush |
|---|--:|--:|--:|--:|
| None, six times | 23.3 to 26.5 | 48 to 63 | 696 to 882 | 644 to 739 |
| **Reading ahead gets half its places while eviction is behind** | 24.5, 26.8, 30.8 | 50, 45, 34 | 149, 105, 53 | 592, 775, 591 |
| That, and eight evictors with no limit on their places | 26.2, 26.5, 26.2 | 32, 33, 32 | 0 | 1,258, 1,356, 1,261 |
| A reserve of up to 8,192 frames, not 2,048 | 25.3, 22.4, 25.4 | 62, 54, 55 | 413, 760, 477 | 799, 803, 818 |
| Bulk work gets one piece of 128 KiB while eviction is behind | 24.7, 25.5, 25.6 | 46, 58, 58 | 786, 584, 759 | 645, 775, 647 |
| Those who read ahead take frames in order of arrival, four at a time | 24.1, 24.8, 26.2 | 42, 41, 37 | 1,154, 963, 1,093 | 656, 667, 543 |
| A written batch wakes all who wait | 26.4, 26.1, 26.3 | 66, 66, 49 | 547, 882, 938 | 789, 622, 589 |
| The third to sixth rows together | 26.9, 25.0, 29.8 | 32, 32, 28 | 0 | 1,246, 1,322, 1,147 |

**We chose the second row.** It ends six sevenths of the wait for frames, and the flush takes no longer. The wait moves to the line for places, which is in order of
arrival. Batches that waited over 50 ms for their frames fell from 4 to 149 in a trial to 0, 5 and 0. The top rate is the disk's, and its gain is within the noise.
At 20,000 a second nobody waited for a frame, with or without any option.

The trial took its signal from the frame table at each read. The code takes it when an evictor begins a batch, and was not timed again on that machine.
On a crowded one with a shared disk, and a fifth of the data, it waited 106 to 352 µs for frames in seven trials, against 580 to 848 in six without it. p99 was 43 to 83 ms
against 57 to 99, the flush 1,220 to 1,990 µs against 1,070 to 1,380, and the rate 14,600 to 21,500 against 18,300 to 21,800. Only four of the seven alternated with the old code; their rates were 17,100 to 21,500.

**More writes at once** had the best p99, but doubled every commit's flush, and can fill the kernel's queue, where [a worker sleeps with all its sessions](eviction.md).
On a slower disk both would grow. **Order of arrival** helps too, but adds a line in which a session holds pins and hears no cancel. It was not tried together with the chosen option.

## Wrong guesses

- **That bulk work was in the way.** The evictors' writes already go before it, and holding it back further changed nothing.
- **That too few frames were kept clean.** A larger reserve only takes longer to run out.
- **That raising the ceiling held the evictors up.** It took 0.1 ms of a batch. With eight evictors it took 2 to 3.
