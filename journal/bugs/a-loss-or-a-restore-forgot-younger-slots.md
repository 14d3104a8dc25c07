# An accepted loss or a restore forgot younger slots

- **Found by** reading the fix for rollbacks.
- **How it showed.** The slot was gone, so a consumer could create it again, keep undone commits and miss new ones.
- **Cause.** Slots are rows, and neither reads the log that it gives up.
- **Fix.** The pulse names the slots, each before it is created. A restore, and a primary after a loss, store the missing ones as lost. The shard's record was rejected, since a restore has only the repository. Refusing a position from before a slot's creation would miss consumers that name none.
- **Test.** `tests/cluster/test_forgotten_slots.py`.
- **Cost.** Each creation waits for a pulse, which it brings forward, and so needs the repository. A drop waits up to a second for one. A slot that was dropped while the repository was down may come back as lost.
- **What is left.** The pulses of 0.5.0 name no slots. If the log of a slot's creation is lost too, nothing names it. Otherwise a restore would have to read all the log past its target, which was not tried. `test_a_restore_keeps_a_younger_slot_of_the_last_release_as_lost` is expected to fail.
