# After a reboot, a single node led on an older copy of its folder

**Found by** the check of suspected losses, on 0.5.0.

**How it showed.** The folder was copied, 20 more payments were acknowledged, the power failed before they were archived, and the copy was put in place. The node led with 10 of 30, in silence.

**Cause.** Only the machine's memory knew the position from outside the folder. [Our proof](../copies-of-a-primary.md) that no fix exists assumed that every disk goes back, and the usual case is that only the data's does.

**Fix.** A primary without a standby also syncs each flush's end to a file on the machine's own disk, before that flush counts. It does not lead on a log that ends earlier, nor while that file is unreadable.
After a crash it also waits if its folder has moved to a machine that has no mark of it.

| Not chosen | Why |
|---|---|
| Each position in etcd | About a thousand revisions a second fill an etcd that nobody compacts, and stop every shard that shares it. The shard's own etcd is on the same machine anyway |
| Each position in the repository | An upload in every commit, and no commit while it is away |
| Wait after every power cut | The operator knows no more than the node, so the override would become a habit |
| The files' inodes and times | A snapshot keeps them, and `chown` changes them |

**Tests.** Those of older folders and of a damaged mark in `tests/cluster/test_last_writes.py`.

**Cost.** A third sync in each commit of a single node, on the disk of `/var/lib`. On a crowded machine, one client's median commit took 6.5, 4.9 and 4.4 ms, against 1.2, 0.9 and 1.0 ms with the one sync of 0.5.0.
A crashed node whose disk is moved to another machine needs `failover --accept-data-loss`, though it loses nothing. [So does one whose clean stop etcd has lost](moved-node-waits-without-its-stop.md).

**What is left, and has no fix on one machine.** In run A the node saves up to *p* and loses power. In run B all disks of the machine are copied at *p*, one more commit is acknowledged and not yet archived, the power fails, and all the copies are put back.
Memory is empty, and every disk, etcd and the repository are equal. The node must lead in A, so it leads in B. That includes a machine with one disk that goes back to a snapshot. Only a second machine on the commit path tells them apart, and that is a standby.
`test_a_single_node_notices_that_its_whole_machine_went_back` is expected to fail.

## A part of the folder

The guarantees also assumed that such a disk is not lost "in part". We tried every choice among the log, the control files, the pages, their versions and the patches, each put back and each deleted, after a crash and a reboot with unarchived writes.
In 60 of those 62 runs the node refused, and in two it gave the right rows. So that assumption is gone. `test_an_older_copy_of_a_part_of_its_folder_is_noticed_after_a_reboot` keeps four of the cases.
