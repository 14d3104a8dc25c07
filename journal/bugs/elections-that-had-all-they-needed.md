# Three elections never ended, though all that was saved was at hand

**Found by** the outside checks of storage and elections, on 0.3.0.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A damaged sector in unsaved log | Its owner never read that log. The others dropped its whole report, and then missed it | A winner reads the log that only it has. A damaged log counts as an empty disk | `test_damage_in_log_that_was_never_saved_stops_no_election` |
| The best log begins past the candidate's, and its node has restarted | It reported that nothing was archived | It reports that it knows of an archive | `Candidacy.ARestartedNodeStillKnowsThatItsOlderLogIsArchived` |
| The last node has diverged from the archive | Nothing rewinds from a backup | The command refuses before it claims, and names the restore | `test_a_last_node_that_has_diverged_says_to_restore` |

**Cost.** None.

Two more cases [were fixed later](closed-primary-lost-its-disk.md).
