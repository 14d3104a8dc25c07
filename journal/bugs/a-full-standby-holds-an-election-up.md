# A lagging standby with a full disk holds an election up (open)

**Found by** the check of the storage fixes.

**How it shows.** The primary fails. The winner's only standby lacks some of the log, and its own pages have filled its disk. No primary is recorded, and standbys go on answering reads.

**Cause.** A new primary saves nothing until a second disk has its whole log, and this one has no room for it.

**Not fixed.** Recording the winner alone would not bring writes back. It may let no client in until a standby holds its log, or a write would be saved on one disk. Keeping room for log on that standby would not either:
its pages do not fit, so it could never replay, and writes are refused while the only standby is full. The shard lacks a second disk that can hold its data, and only an operator can add one.

**Test.** `test_a_primary_is_elected_beside_a_standby_that_its_pages_have_filled`, which is expected to fail.
