# Two commands at once could take both standbys of 0.5.0

**Found by** reading [the guard for older nodes](commands-trusted-an-older-primary.md).

**How it showed.** One command had counted the copies, and was about to bar a standby. A second counted that standby as a copy, and removed the other.

**Cause.** A primary of 0.6.0 takes such requests one at a time. For older nodes the command counts, and commands knew nothing of each other.

**Fix.** While a node runs 0.5.0 or earlier, a command first puts the standby on a list in etcd. It then looks at the shard anew, and counts none of the others on that list. Of two commands, the later one always sees the earlier one or its result.

**Not chosen.** A lock with a lease, since a command that stalls outlives it. A lock on a file, since commands run on any machine.

**Test.** `test_a_command_counts_no_standby_of_the_last_release_that_another_takes_away`.

**Cost.** During an upgrade these commands write to etcd twice, and the resync of a sound older node needs etcd. An interrupted command leaves its standby on the list until it is run again.
The commands of 0.5.0 itself still know nothing of the list.
