# The first node of a shard with standbys needed a folder for marks

**Found by** the check of [the mark on disk](single-node-led-on-an-older-folder.md), before 0.6.0 was released.

**How it showed.** A new shard of three never took writes if its first node could not write that folder, as in a container with a read-only root.

**Cause.** Every primary with an empty sync set had to keep a mark, and changed nothing until it could. But only a single node or a growing shard lets clients in like that, and only their marks are ever read.

**Fix.** Any other primary goes on without the mark. If it then becomes the only member, it saves nothing more until it has one, and no client comes in before.

**Tests.** `test_a_shard_with_standbys_starts_without_a_folder_for_marks`, and `test_a_survivor_without_a_folder_for_marks_saves_nothing_once_it_is_alone`.

**Cost.** None.
