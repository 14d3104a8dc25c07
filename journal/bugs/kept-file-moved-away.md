# A kept file that was moved away, and put back

Someone who is short of room may move a file out of `log/`, and put it back on learning that it is data. A single node that collected
meanwhile deleted that file at its next start, and its values were damaged for good.

The collector took the files on both sides of the gap for neighbours. It left out the records that it could not read, and named its pack
for the whole stretch. The returned file then looked like one that the pack had replaced just before a crash.

| Option | Outcome |
|---|---|
| Never span a gap | Gaps are usual, since files without a needed record go. Small packs would never be joined |
| Do not span a gap in which a needed record ends | Packing a neighbour alone still drops its part of a record that lies across the border |
| Fail on any record that cannot be read | One damaged record would hold its run for good |
| Leave a run alone if a record cannot be read *and* one of its files is missing | Chosen. The node warns, collects the other runs, and tries that one again after a minute |

Only the last was built. Without it, 4 of the 46 records of `MovedAway.*` are lost.

Pack numbers had the same fault. They went on from the highest in the folder, so that of an absent pack could be given again. Indexes are
remembered by number, and the higher number wins an overlap. Each start now raises the number to the clock's microseconds.
