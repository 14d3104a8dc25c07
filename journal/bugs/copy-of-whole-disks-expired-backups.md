# A copy of a shard's whole disks expired the original's backups

**Found by** the outside check of backups.

**How it showed.** The copy ran with the same `repo` while the original was off. After the grace, none of the original's backups was left.

**Cause.** [No node can tell such a copy from a restart](../grace-before-expiry.md). That argument stands. But it assumed that a shard must one day expire what it had before a restart, or else fill its repository.

**Fix.** A copy of disks has no memory. Each node keeps a word in its machine's memory, and takes it from any member that has it. A primary that finds it nowhere places a pin before its first pulse. That pin holds the backups and the log of all earlier timelines, in both repositories, until an operator releases it. Later backups and log expire as usual, so the repository does not grow without end.

0.5.0 leaves no such word, so its disks at first got no pin. But it rewrites `repository-tally` with each count, and that file's time shows whether the machine has booted since. A node that is upgraded beside a running member of 0.5.0 drops that doubt.

Stopping all expiry until `backup claim` was weighed again, and would fill the repository after each power cut. Pinning after every restart of all processes would add nothing for a copy of disks, which has to boot. [A copy with memory](copy-with-memory-expires-backups.md) gets no pin.

**Test.** `test_booted_shard.py` and `TwoRepositories.BothSpareAPossibleOriginalAndExpireTheRest`.

**Cost.** Each boot of all machines at once, and so each reboot of a single node, keeps up to one more window of backups and log until someone runs `backup unpin`. That holds in a full repository too.
