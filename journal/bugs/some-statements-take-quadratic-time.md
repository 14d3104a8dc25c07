# Some window frames, and changes of nested partitions, take quadratic time

**Open.** A frame that slides and ends at `UNBOUNDED FOLLOWING` takes 9 s for 50,000 rows under `min` or `max`. A change of a table whose many partitions are partitioned themselves holds up writes for a time that grows with their square.

**Cause.** Such an aggregate cannot take a row out, so each frame is computed anew. The change loads the catalog again for each inner parent.

**Fix.** None was tried. The answers are right, and 0.6.0 has no work on speed.

**Test.** `tests/known_issues/test_open_growing_work.py`, expected to fail. The test of partitions counts ticks of the processor, and on a crowded machine it passed once in seven runs.
