# An accepted loss or a restore forgot younger slots

- **Found by** reading the fix for rollbacks.
- **How it showed.** The slot was gone, so a consumer could create it again, keep undone commits and miss new ones.
- **Cause.** Slots are rows, and neither reads the log that it gives up.
- **Fix.** The pulse names the slots, each before it is created. A restore, and a primary after a loss, store the missing ones as lost. The shard's record was rejected, since a restore has only the repository. Refusing a position from before a slot's creation would miss consumers that name none.
- **Test.** `tests/cluster/test_forgotten_slots.py`.
- **Cost.** Each creation waits for a pulse, which it brings forward, and so needs the repository. A drop waits up to a second for one. A slot that was dropped while the repository was down may come back as lost.

## Slots that only 0.5.0 has known

- **Cause.** Its pulses name no slots, and its log does not mark a creation.
- **Fix.** A creation is a commit of one insertion into the slots' tree. A rollback collects such keys for each tree, and gives a tree up once it has more than there can be slots. The new primary knows which tree is the slots'.
  If the last pulse is of 0.5.0 and says that a slot needs log, a restore reads the log past its target in the same way. A temporary slot of 0.6.0 is created by a commit that lists leave out.
- **Not chosen.** Searching the log for the bytes of a slot's row: an edit has only the bytes that changed.
- **Test.** `test_a_younger_slot_is_kept_as_lost`.
- **Cost.** Such a restore reads all later log once, even on demand. A temporary slot of 0.5.0 that was open at the end comes back as lost.
- **A wrong guess** was that a restore misses a younger slot if 0.5.0 had already lost all its slots. Its pulse reports a need while it has any slot. With a lost one as the only one, and a restart since, a restore showed it as lost: `test_so_it_is_by_a_restore_if_all_slots_were_lost_already`.

### What no fix reaches

0.5.0 leads, and its repository is away. In run A a consumer creates the slot `a`, and in run B nobody does. Then both disks that have that log are lost, and the loss is accepted.
0.5.0 told neither etcd nor the repository the name, so every surviving byte is equal. The shard cannot show `a` in A alone. To refuse every new slot would not do either: B must be able to create its first.
`test_a_slot_of_the_last_release_outlasts_the_loss_of_its_log` is expected to fail.

**Second reading: it holds if that log never returns.** The two runs are then alike on every surviving disk, in etcd and in the repository.
It does not cover a lost node that comes back. That one reads its log for the numbers of sequences, and could read the slots' names too. By reading it does not, and that was not tried.
