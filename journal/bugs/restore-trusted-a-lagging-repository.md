# A restore trusted a repository that was behind

**Found by** the outside check of backups.

**How it showed.** With no node running, a restore from an old copy, or from one of two repositories that had been away, succeeded without the later commits. Just after a rollback, the second gave the abandoned history.

**Cause.** The command asked only nodes that ran, and never the other repository. A rollback claimed only the first.

**Fix.** A command that is given the shard also reads the counts in the data folders on its machine. `restore` looks at the other repository, and refuses if that has more log, or has given up the target. A rollback claims both.

That first left `--repo` and `--from-repo` out, on the wrong claim that they could know nothing. Each of two repositories names the other in its pin, and they now follow that name with the settings at hand. The two usually have different keys. The names of chunks need none, and show a later end or a newer timeline.

The outside check of the operator's tools found two more ways past the comparison: a restore point's name that only the other had seen used again, and a repository that was mounted at another path. Both are now refused.

The test of those fixes found that, with `--repo`, one of two repositories that have one URL at different services took itself for the other. It now warns that it could not ask.

Refusing whenever the other cannot be reached was not chosen: that is the very day for which the second is kept.

**What no restore can know.** Take two runs. In one, the shard dies for good at some moment. In the other, its repository is copied or cut off at that moment, and the shard goes on. The repository's objects are the same in both. A restore that can reach nothing else must succeed in the first run, and so does in the second. If a known other repository does not answer, the plan says so.

**Test.** `test_one_repository_behind.py`.

**Cost.** A restore waits up to 15 s for the other repository, and some seconds for its own to draw level. A second that hangs adds up to 10 s to a rollback.

## etcd was not asked

A later reading of that proof found that it covered too much. "Nothing else" left etcd out. With every node and the first repository lost, and etcd alive, a restore from a second that had missed a rollback gave the abandoned history.

A restore that is given the shard and no target now refuses if the shard record names a rollback on a timeline that the repository does not know. A newer timeline alone proves nothing, since a primary may die before its first upload. Nor does a stop past the archive's end.

With `--repo`, or without etcd, the proof stands.

**Test.** `test_etcd_alone_shows_that_a_repository_has_missed_a_rollback`. `test_a_restore_with_nothing_but_an_old_copy_knows_what_it_lacks` is expected to fail.

**Cost.** Such a restore asks etcd and the nodes once more, which takes some seconds if they are silent.

**A second reading.** The proof holds where the repository is all that can be reached. With a target, etcd could still be asked, and is not. Beside a hung etcd and node, a restore took 8 s longer.
