# Two ways through a rollback left no primary

**Found by** the tester of the operator's tools.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `rollback` onto a barred node said that it leads, and nobody did | The bar stayed, and no node ran that could lift it | The command lifts it, and says so | `test_a_barred_node_leads_after_a_rollback_to_it` |
| After a refusal, the advice to start the nodes on their old folders could not be followed | The restore had replaced one, and a restored folder answers no election | The advice and the manual name `resync` | `test_the_shard_goes_on_as_a_refused_rollback_advises` |

**Cost.** None.
