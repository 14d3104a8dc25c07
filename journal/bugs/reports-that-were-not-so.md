# Reports that said what was not so, in 0.3.0 (d8d19d6)

Each of these commands read a cheap stand-in for the truth, and printed it as the truth.

| Report | Stand-in | Where the two part |
|---|---|---|
| `restore --to-time` | The newest history | The shard was on another one at that time |
| The newest backup | The highest position | A rollback makes positions go back |
| `log --table`, `discarded` | A commit's first 16 changes | The seventeenth |
| `Restorable`, `backup list` | Objects' names | An object is empty, or a verification has found it damaged |
| `Verified` | The last report | That one checked less than the one before |

## Why the checks and the argument missed them

The argument in `src/repo/README.md` proves what a *restore* does, given a history and a position. It says nothing of how
a person's words become those two, nor of what is printed. The simulator and the torture run give positions and compare rows;
they read no report. The tests of `log` and `discarded` used commits of one table or one row, where the stand-in is exact. The test that
compares `Restorable` with restores *removed* each object, and never spoiled one. Every test of verification ran one kind of
it. The limit of 16 was even in the manual, which made it look decided, though the output still said "no such commit".

The rule now: a report either reads the truth, or says where its knowledge ends (`(perhaps)`, `touch`, `unlisted`, a named gap, a
history that was not searched). `tests/repo/reports_test.cpp` compares what is said with what a restore then finds.

## Choices

**A failure that stands.** Folding all old reports costs a request for each, at every look. Carrying failures forward in
the newest report loses one when two verifications overlap, or a node of 0.3.0 writes the newest. So each failed check is an
object of its own, which only a check that covers it removes; a sound repository pays one empty listing. A plan reads a
named object again before it believes the finding, so an object that was put back restores at once.

**Every table of a commit.** Listing every key would add log to every batch. A commit of over 16 changes now adds three bytes or so for
each table and action; one of 16 or fewer, as a payment is, is logged as before.

**The rows of a discarded commit.** Putting values in the commit record would log each row twice. The log's edits alone
are not enough: they leave out bytes that did not change, so a row that is read from them after a page was compacted can be wrong
without a sign. So before a repair the node replays its own log onto copies of the pages, trusts a copy only if it has the
checksum that its last edit states, and reads each commit's rows at the moment of that commit. This is bounded by 1 GiB of
log and 16,384 pages, since it delays the rejoin. That delay was not measured.

## Siblings found

- A `DROP` past a commit's first 16 changes was not found by `--min-rows`.
- `log` passed over lost log in silence, found nothing by name while no node served, and let `--since` and `--until` skip
  commits where the clock had been set back across that time.
- `backup list` called a backup complete that had lost its pages, its parent's, or its log.
- `status` drew and counted abandoned backups, and they never expired while they lay past the new history's positions.
- A repeated `rollback` named an empty timeline as the one that was given up.
- `discarded` could name a table of the new history that had the number of a discarded one.
