# A lost `history` object and a new primary stopped archiving for good

**Found by** the outside check of disks and stores, on 0.3.0.

**How it showed.** Archiving, backups and restores all failed, though every node knew that history.

**Cause.** A node put back only its own timeline's, and the archiver needs the one before.

**Fix.** Nodes put back the lost or damaged history of any of the 64 newest streams that lie on their own history.

**Test.** `test_a_new_primary_puts_its_predecessors_history_back`.

**Cost.** Up to 64 small reads for each look of a standby.
