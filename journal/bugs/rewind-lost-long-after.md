# A rewind's write that was lost some time later went unnoticed

**Found by** the author of [the floors](page-lost-with-all-its-notes.md), and listed as a known issue. The second form was found while fixing it. In both, the abandoned version of a page passed for current.

| The disk lost the page's write, and | Cause |
|---|---|
| Its notes, after later ones nearby were stored | A rewind lowers notes, so their loss raised the sum, as any crash can |
| Only the seal of its note | An unsealed note was a lower bound, and the abandoned version is often above it |

**Fix.** A note counts its falls in seven bits above its position, and floors add that up too. So a rewind raises the sum, and its loss is like any other. A rewind marks every page that it copies,
and a marked note is exact without its seal. The [exact floors](rewind-lost-with-its-notes.md) are no longer needed.

**Tests.** `LostVersions.OfARewindAreNoticedLongAfterIt`, `Rewind.NoPageWhoseWriteItLostWithTheSealsIsServed`; `LostVersions.AreNotSuspectedHoweverOftenOneFalls` is for false alarms. It was not shown on the real program.

**Cost.** Positions are limited to 64 PiB of log. Older files have no count, and open as they are.

**Left open by this fix.** At a page's 128th fall, and each 127th from then on, the count wraps, and the loss of that one write with all its notes passes.
[Digests](page-lost-with-all-its-notes.md#digests-in-place-of-floors) have since closed that, as `LostVersions.AreNoticedAtThe128thFall` shows.

- *Built, and dropped: a sum that is 64 falls or more above its floor counts as a loss,* and a floor gives way before such a sum is stored. It noticed the lone wrap. But when the same lost write held the first
  fall of 99 neighbours, the sum came within the bound and passed. And it raised a false alarm in a far likelier case: after a resync had cut off rewound pages, one older copy of the notes made a sound node `unusable`.
- *Not built: a count that stops at 127, and is then refused.* A fetched page would get the same note, and be refused again. Replay after a crash can take a page back too, so a single node could come to need a restore.

Two model tests drew positions of 63 bits, and now draw 56.
