# `discarded` showed an older rewind's list

**Found by** reading `read_discarded`, and shown by a test.

**How it showed.** A rewind on a full disk goes on without its list. The command then showed the list before, or said that nothing was ever discarded.

**Fix.** An empty file takes the list's place, and the command fails with that reason. Where not even the folder or an empty file can be made, only the warning `rewind.discarded_not_kept` tells.

**Test.** `Discarded.AListThatFoundNoRoomIsNotStoodInForByAnOlderOne`.

**Cost.** 0.3.0 calls the empty file damaged.
