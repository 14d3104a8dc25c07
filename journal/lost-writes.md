# Lost writes

This is the design of 0.3.0. [A later entry](bugs/single-files.md) says where it was wrong, and what replaced it.

## Problem

A page that a disk gives back in an older version has a good checksum, and so do zeros. A primary served such
a page. Its next write to it was saved, every standby's copy then failed the edit's checksum, and all four
marked themselves unusable while the damaged node led on. Backups and resyncs copied the page. We knew from
reading the code; the torture run's new `forgetful_disk` episode shows it on the earlier program: healthy
standbys turn unusable, and restores fail.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A fingerprint of each page in memory | A byte a page is 256 MiB at 2 TB and misses one fault in 256. It is gone at a restart, which is when lost writes surface |
| Standbys verify an edit before they acknowledge it | Puts a cold read on the commit path, and stops no wrong read or bad backup |
| Nodes outvote the primary afterwards | The write is saved by then, so no vote can take it back |
| A child's position in its parent page | Every write would change pages up to the root, and log them |
| A hash of each page in a side file | Must equal the page, so every page written since the last sync looks torn after a power loss, and every page is suspect after an upgrade |
| Each page's position in a side file (chosen) | A lower bound. Missing or low entries are harmless, so an old data folder needs no migration |

The check lives in `PageFiles::read`, which makes a page that is behind its note fail its checksum. Replay,
backups, `compare` and resync already knew what to do with such a page, and did not change. That also settled
the hard case for free: a note that outran its page in a power loss looks like a tear, and replay mends it.

The file is read through the kernel's cache. A cache of our own would be much code for the same effect, and a
mapping would count 2 GiB against the process at 2 TB. It is synced with the pages: lost writes come with power
failures, and an unsynced note would go in the same one.

A tree of checksums over the file, rooted in the control file, would also catch a disk that loses a page's write
and its note's. That takes two faults in two files, so we left it, and [said so](../docs/internals/hazards.md).

## Cost

Commits do nothing new, but for one allocation each time the files grow. A read costs one more system call.
`pages_files FOLDER 6000` (`bench/micro`) on an 8-core virtual machine's disk, before and after alternately,
three times; microseconds a page:

| | Before | After |
|---|---|---|
| Write, 128 adjacent | 1.8, 2.0, 2.2 | 1.9, 1.9, 2.1 |
| Write, 128 scattered | 12.5, 12.9, 14.6 | 13.8, 13.8, 13.6 |
| Read, 128 adjacent | 1.7, 1.8, 1.8 | 1.9, 1.9, 1.8 |
| Read, 128 scattered | 9.1, 9.2, 9.2 | 10.0, 9.8, 9.7 |
| Read, one | 33.2, 34.4, 34.8 | 36.4, 36.8, 34.5 |

So bare scattered reads are about 7% slower on this fast disk, with the file in the kernel's cache.

That benchmark missed the sync. With 20 GB on one node, commit p99 went from 1.2 to 2.3 ms, and we first blamed
[patches](patches.md). But scattered evictions dirty nearly all of this file between two steps of the sweep, and the kernel
then gave the disk 20 MB at once, every second. It now goes in pieces, in turn with other bulk work. With 11 GB in
2 GiB of cache, under `uniform` at 10,000 a second on a busy machine, p99 alternated 3.5, 2.4, 3.0 and 2.0 ms without and with that.

What remains is volume. At 2 TB, writes that are all scattered can each dirty a block of their own in this file, which
would double the number of writes. That was not measured.

Through SQL, at its worst: one node with 8 million rows in a cache of 128 MiB, so that most statements read a page.
pgbench with 32 clients on the same machine, 10 s each, 8372eed and 869d07b alternately; thousands a second:

| | Before | After |
|---|---|---|
| Read a random row | 116, 118, 79 | 107, 122, 94 |
| Update a random row | 38.8, 37.8, 28.5 | 37.3, 35.8, 25.4 |

Reads show nothing through the noise. Updates were 4 to 11% slower in each pair. We did not profile that; each
evicted page now costs a small buffered write. We kept the check, since it prevents wrong answers.
