# Salvage missed a row that was linked after the moment

- **Found by** the outside check of the operator's tools.
- **How it showed.** A row got another parent after the moment, and that parent was then deleted. The row went with it, or lost its link. Salvage did not find it, and exited 0.
- **Cause.** Children are joined to lost parents by their values at the moment. At the two moments that salvage compares, the row looks as if it had been rightly deleted.
- **A wrong belief.** The manual said that `--before-commit` leaves no such gap. It does if that very transaction makes the link, or if a later commit deletes more parents.
- **Fix.** Salvage reads every key of each table that refers to lost rows. A row or link that is gone, and that no found row explains, is a doubt.
- **What failed first.** That rule alone doubted right results in three tests. One had a mistake in the fix. In the others, rows had been deleted or links cleared on purpose. Two refinements keep those certain:
  - The node that holds the past counts a row's later updates. A row that was deleted without any cannot have been linked anew, and nor can one whose link was cleared by its only update.
  - If the named commit deleted all the lost parents, the comparison is with the moment after it. Outside the window that takes a second read-only copy, which is started only to settle a doubt.
- **Not chosen.** Reading the row's last version, to find it and not only doubt it. That works only within the window, and leaves open which values to put back. Counts from the commit's summary cannot tell a cascade's updates from others.
- **Cost.** The referring tables' keys are read in full. Under `--where` the search gives up after 100,000 rows of one, and doubts.
- **Tests.** `tests/cluster/test_salvage_links.py`.
