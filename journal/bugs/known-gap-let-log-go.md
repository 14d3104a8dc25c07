# Nodes deleted log that no repository could give back

**Found by** the outside check of backups.

**How it showed.** A bucket lost a chunk and refused uploads for 200 s, and every node deleted that log. They also deleted log whose only other copy, in the second repository, had a flipped bit.

**Cause.** `SecondLook` gave a gap up after three minutes, so that a gap which nobody could fill would not fill the disks. The look at the second repository went by names.

**Fix.** A gap is given up only once every member has said that its log begins past it. Until then `status` names it, and the primary puts the log back even if no restore needs it yet. A node reads a chunk back from the second before it relies on it.

**Test.** `FreshCopy.ThatLacksLogIsReportedAndKeepsItForAsLongAsANodeHasIt` and `test_a_node_keeps_log_whose_only_other_copy_is_damaged`.

**Cost.** While the first repository is away, every node downloads the log from the second. A gap that only a silent member might fill holds log until that member answers or is removed.
