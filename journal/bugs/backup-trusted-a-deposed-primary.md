# A backup trusted a deposed primary

**Found by** the outside check of histories, on 0.3.0.

**How it showed.** In a split, `backup create` completed without a payment that the new primary had acknowledged 8 s before.

**Cause.** The position to cover came from the status of whichever node called itself primary. The schedule did the same.

**Fix.** The node that runs a backup asks the primary for that position, and the primary answers only after a synchronous standby has confirmed its role.

**Test.** `test_no_backup_begins_while_no_standby_confirms_the_primary`.

**Cost.** No backup begins while writes cannot be saved. Under a primary of 0.3.0, which does not know the request, it is as before.
