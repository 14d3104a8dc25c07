# Salvage misses a row that was linked after the moment (open)

- **Found by** the outside check of the operator's tools.
- **How it shows.** A row gets another parent after the moment, and that parent is then deleted. The row goes with it, or loses its link. Salvage does not find it, and exits 0.
- **Cause.** Children are joined to lost parents by their values at the moment. At the two moments that salvage compares, the row looks as if it had been rightly deleted.
- **Weighed, and not tried.** A doubt for each such row would need a search of all of every referring table. It would also fail every salvage where one of them has deletions of its own. Within the history window, the row's last version could tell.
- **Test.** `test_salvage_finds_or_doubts_a_row_that_was_linked_after_the_moment` is expected to fail. `--before-commit` leaves no such gap.
