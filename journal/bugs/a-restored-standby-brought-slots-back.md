# A standby that began as a restore brought dropped slots back

- **Found by** the check of the fixes to subscriptions, slots and salvage.
- **How it showed.** A new standby was restored from the repository and resynced. When it first led, a slot that had been dropped meanwhile was there again, as lost, with its alert.
- **Cause.** A restore leaves the names of the slots for the first primary of a new shard, and the resync kept that file.
- **Fix.** A restored folder loses the file when it joins a shard as a copy.
- **Test.** `tests/cluster/test_forgotten_slots.py`.
- **Cost.** None.
