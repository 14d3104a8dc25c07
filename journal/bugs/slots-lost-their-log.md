# Slots lost their log, and passed for sound

- **Found by** the outside check of backups.
- **How it showed.** A consumer got 58030 for good after a move to the second repository, after an expiry beside the first slot's creation, or after the repository was replaced.
- **Cause.** The second's pulse named no slot. A slot's position was chosen before any pulse covered it. Nothing looked whether its log existed.
- **Fix.** Both pulses name the need. A slot begins only after a pulse covers it, and expiry reads the pulse again after listing backups. The primary marks an unused slot as lost if its log precedes both its own and the archive's beginning. Marking it at any failed read was rejected, since a hole may be mended.
- **Test.** `tests/cluster/test_lost_slots.py`.
- **Cost.** One listing every 10 s while a slot is behind the primary's disk.
