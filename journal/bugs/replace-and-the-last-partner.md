# `node replace` mishandled the last standby that could save writes

| Showed | Found by | Cause | Fix | Test |
|---|---|---|---|---|
| For a dead one on a real machine, it exited 1 | A tester | The old node could leave the sync set only for the new one, which was not installed yet | The dead one goes first, as with `node remove` | `test_the_dead_standby_of_two_machines_is_replaced` |
| In place, it dropped the only standby of the second zone | The tester of the core | Only a shard of two was guarded | It refuses for any sole partner that works | `test_the_only_standby_of_the_second_zone...` |
| After that fix, it registered nothing if the only other standby was barred | The tester of the operator's tools | The dead one could not go first, as nobody could take its seat | It then stays until the new one serves | `test_a_dead_standby_is_replaced_beside_a_barred_one` |
| One late answer made a working standby pass for dead | Reading | Only the command's own look counted | The primary's word counts too | `test_the_last_standby_is_not_taken_for_dead_while_it_streams` |
| A member of etcd lost its place after two silent seconds | Reading; not reproduced | One time-out | It takes fifteen | None |

**Cost.** After the first, writes are saved on one disk, or in one zone, until the new node serves. The command says so, and asks on a terminal.

Two more came from following leads, and are tested in `test_sync_set.py`. In place, it dropped the last standby that had pages while the others were being copied; it now refuses.
And a run that failed after registering the successor left that one unbarred; the bar is now part of the registration.
