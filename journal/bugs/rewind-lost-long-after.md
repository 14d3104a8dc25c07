# A rewind's write that was lost some time later went unnoticed

**Found by** the author of [the floors](page-lost-with-all-its-notes.md), and listed as a known issue. The second form was found while fixing it. In both, the abandoned version of a page passed for current.

| The disk lost the page's write, and | Cause |
|---|---|
| Its notes, after later ones nearby were stored | A rewind lowers notes, so their loss raised the sum, as any crash can |
| Only the seal of its note | An unsealed note was a lower bound, and the abandoned version is often above it |

**Fix.** A note counts its falls in seven bits above its position, and floors add that up too. So a rewind raises the sum, and its loss is like any other. A rewind marks every page that it copies,
and a marked note is exact without its seal. The [exact floors](rewind-lost-with-its-notes.md) are no longer needed.

**Tests.** `LostNotes.OfARewindAreNoticedLongAfterIt`, `Rewind.NoPageWhoseWriteItLostWithTheSealsIsServed`; `LostNotes.AreNotSuspectedHoweverOftenOneFalls` is for false alarms. It was not shown on the real program.

**Cost.** Positions are limited to 64 PiB of log. Older files have no count, and open as they are.

**Limit.** At each 127th fall of one page the count wraps, and the loss of that one write with all its notes would pass.

Two model tests drew positions of 63 bits, and now draw 56.
