# A rollback that had waited for its answer undid another

**Found by** the outside check of the core.

**How it showed.** A command waited at its question while another rollback ran. It then exited 0, brought an undone payment back, and gave up all since.

**Cause.** The request names the timeline of its plan, as `--timeline` does. Nothing looked whether that had been abandoned meanwhile.

**Fix.** After the question, the command reads the record again, and refuses if the shard has gone back.

**Test.** `test_a_rollback_that_waited_for_its_answer_does_not_undo_another`.

**Cost.** One read of etcd.
