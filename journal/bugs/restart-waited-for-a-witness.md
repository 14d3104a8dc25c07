# Elections waited for a witness that etcd had not gone back, although it had never stopped

**Found by** the torture run (seed 27105, as `no progress`), and the tester of [an earlier fix](empty-sync-set-needed-no-notice.md).

| State | Showed | Test |
|---|---|---|
| Two of five nodes and the repository are away, and the others restart | The election waited for them or the repository | `test_three_of_five_restart_without_the_repository_while_etcd_runs_on` |
| With the shard's own etcd, a lone primary restarts before its new standby is installed | It waited for that standby | `test_a_lone_primary_restarts_before_its_new_standby_is_installed` |
| A shard starts after `rollback` with one machine of its etcd off | It waited for that machine | `test_a_shard_starts_after_a_rollback_with_one_machine_off` |
| A single node with its own etcd stops cleanly, and starts while the repository is away | It waited for the repository | `test_its_own_etcd_witnesses_a_single_nodes_clean_stop_if_it_runs_on` |
| A machine returns on a disk from before the first election, with the repository away | **The shard started anew, without its writes** | `test_a_disk_from_before_the_first_election_does_not_start_the_shard_anew` |

**Cause.** Only the nodes and the repository were asked whether [etcd had gone back in time](etcd-snapshot-with-the-archive-away.md), and in these states they cannot know.
The first four waited for that reason. The last went on, since it looked like a first start on two of three machines.

**Fix.** Ask etcd. A snapshot or an older disk needs a new process, and each member shows its start time in `/metrics`. Registering a shard notes the processes under a second key, and a primary that has kept watch renews the note.
Each that still runs clears its own machine, and all of them together clear etcd (`shard/continuity.h`). At first a majority cleared etcd, [which lost a write](etcd-ran-on-but-was-outvoted.md). A first start on two machines has that proof, so a first election without it now waits for the third.

**Cost.** The primary fetches each member's metrics every ten seconds. A user of etcd who may not write the second key gets the old waits.
If a machine's member of etcd starts between `init --register` and the first election, and its node takes part, that waits for all the machines.
An etcd that is put back with its memory and its clock keeps its processes. So where only a watch would do before, one is still needed unless the shard's own etcd was the only reason.

**Not chosen.** Trusting etcd outright loses writes after a snapshot. Raft's term is no proof: a restored snapshot begins at the term of a new cluster, and a frozen leader keeps its own. Nor is a lease, which a snapshot holds.

## What still waits, and why no fix exists

In each, two histories leave the same bytes on every disk that can be read, and no process that remembers. Only one has saved writes out of reach, so whatever goes on in the other loses them.

| State | The history that it cannot be told from | Expected failure |
|---|---|---|
| The first above, if etcd restarted too | The primary saved with the two silent nodes. Then it lost its disk, and etcd went back to a copy of its folder | `test_etcd_and_three_of_five_restart_without_the_repository` |
| The second or third, if a heard machine's etcd restarted | The silent member joined and saved, and the restarted machine is on an older disk. A notice could tell, but with two nodes its third witness is the repository, so growing would stop whenever that is away | `test_a_lone_primarys_machine_restarts_before_its_new_standby_is_installed` |
| A machine restarts before the first election, while another is off | It elected and saved with the silent one while the third was cut off, and is on an older disk | `test_a_machine_restarts_before_the_first_election_while_another_is_off` |
| Both synchronous machines of the shard's own etcd fail, and one stays off | They elected and saved while the primary was cut off, and one is on an older disk. Only they took part, since a failover must not wait for the repository | `test_a_primary_goes_on_with_one_of_two_standbys_that_failed_together` |
| A single node crashes while its repository is away | Its folder is a copy from before later, archived commits. A witness would have to store every commit, which makes it a standby | `test_a_single_node_crashes_while_its_repository_is_away` |

The first of these needs an etcd that forgets, which the guarantees assume it does not. It waits all the same, because operators do restore snapshots, and that once lost writes.
