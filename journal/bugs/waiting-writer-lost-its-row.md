# A statement that had waited skipped rows, or wrote another row

**Found by** the outside check of queries, on 0.3.0.

**How it showed.** One transaction renumbered an invoice's lines from 1..4 to 2..5. An `UPDATE` or `DELETE` that waited for it passed over
every other line with no error, and a cascade left orphans under a valid foreign key. Separately, when a row moved away and its key was filled
again exactly 256 times, a waiting `UPDATE` wrote the newcomer.

**Cause.** Versions are chained by key, and several rows can have one key in turn. `RowHistory::trace_back` took any version of ours above the one
that was seen for our own write of that row, though it belonged to the key's next row. And `RowHeader::life`, one byte that wrapped around, counted as
proof that no erasure lay between two versions.

**Fix.** An erasure ends the row: nothing above it counts. `life` now stops at 255, where it proves nothing, so that any lower value names one row.
Updates, deletes, row locks, cascades and key checks all wait through this one path.

**Test.** `tests/differential/test_waiting_statements.py`, "renumbered keys" and "reused keys".

**Cost.** No format changed. A writer that finds a newer version of a row whose key has been reused 255 times, with no clean-up between, reads the versions since its snapshot.
