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
| Leave a run alone if a record cannot be read *and* one of its files is missing | Chosen at first. The node warns, collects the other runs, and tries that one again after a minute |

Only the last was built. Without it, 4 of the 46 records of `MovedAway.*` are lost.

Pack numbers had the same fault. They went on from the highest in the folder, so that of an absent pack could be given again. Indexes are
remembered by number, and the higher number wins an overlap. Each start now raises the number to the clock's microseconds.

## A file that is only half back

That choice was wrong. A file that is being copied back exists, so its unread records counted as damaged, and the pack left them out.

| Option | Outcome |
|---|---|
| Also spare a file that is shorter than its name says | Some tools set a copy's size first. And a read may fail twice, and then work |
| Leave out no needed record, whatever keeps it from being read | Chosen, and it needs no test of the file. Only that record's own files are spared, so the rest of the run is collected in the next round |

A record that is damaged for good now holds one or two files, until its page is mended or reused. A short file without a needed record is removed, and not reused as a segment, since the copy may still be writing to it.

**Tests.** `MovedAway.AFileThatIsHalfCopiedBackIsNotReplaced`, and the two after it.

## A single node stayed unusable

It had read a value while the file was away, and only a restore cleared the mark. Now each start of a single node reads the page that it gave up on, and goes on if that is whole and of the right version.
No checkpoint is recorded while a page is damaged, so the folder is then as a crash just before the mark would have left it. Other damage is found again when it is met.

Clearing the mark at every start would be as safe, but a supervisor's restart would then hide a bad disk. A page that was whole and disagreed with the log is never cleared, since reading it shows nothing.

**Test.** `test_a_single_node_serves_again_once_its_files_are_put_back`.

## A page with edits was written back damaged

Found by reading. A logged page that had pending edits was loaded as damaged while its file was away, and the merger or a checkpoint then wrote it in its place, as it does a torn page.
Its version no longer named the record, so putting the file back mended nothing. No SQL leads there, since the trees only ever clear a value's page. But the page layer allows such edits.

The writer now leaves that page dirty and fails, so its edits stay too. Dropping the frame instead would lose what replay had applied to it.

**Test.** `Logged.AnEditedPageIsWholeOnceItsKeptFileIsPutBack`, which failed before.
