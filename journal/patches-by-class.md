# Serving while the patch files are read

**Problem.** Every read and every checkpoint waited until all patch files were in memory. That took [about 3 s for a GB](taking-log-in.md), and a quarter of the files' size in buffers.
A node with 2 TB of rows has 30 GB of edits or more, in 35 to 45 GB of files. It would start in minutes, and its replay would stand at `redo_distance` meanwhile. Each spill also visited all groups.

## Options

A group has a small piece in many spills: at that size about 20 that count, among a thousand spills. The figures are arithmetic.

| Option | A first read costs | Why not |
|---|---|---|
| An index by group in each file | 36 reads | 6% more to write, and a sort at each file's end. It would carry some 500 payments a second until all is read, which is no use at peak |
| Each piece names the one before | 20 reads, one after another | The same, and a table of eight million heads to keep on disk |
| An index by block | A thousand reads | Without a filter each spill must be asked |
| **A list of classes in each spill** | 35 MB in 500 transfers, for a thousandth of all pages | Chosen. No read is wasted: it is the loading itself, in the order of need |

A spill is in the order of its classes already, so the list costs one block or three. It lies in a dead entry, which 0.6.0 passes over. So the format's version stays, and no feature level is needed.
Files without the lists, and all below 32 MiB, are read through once to make them.

Checkpoints go on because a spill may add what is new without repeating anything. The store notes the pages that are written before their class is back.
A spill now visits only the groups that have changed, and those that it repeats.

## Measured

`bench/sparse.py --gib 400 --edits-gb 5`, on one node in memory, on a crowded machine. The files had 5.8 GB. **30 GB on a disk were not run.**

| Seconds from the start, three times | |
|---|--:|
| Until it serves | 1.0; 0.8; 1.0 |
| Until its first write is saved | 1.0; 1.1; 1.3 |
| Until all edits are in memory, which every read used to wait for | 4.3; 4.9; 5.1 |

The process took 5.4 GB at most. A part had about 22 MB here, and would have 35 at 30 GB, so the time to serve should grow little.

## What is left

- Under a heavy load nearly every class is wanted at once, so a payment on cold pages waits for a good part of the loading. That takes as long as the disk needs for the files.
- A backup, a comparison and the page server wait for all classes.
- Damage in a slice is found when its class is read, and so possibly after the node has begun to serve. No read of that class succeeds.
