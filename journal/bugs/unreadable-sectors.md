# A sector that gave EIO was never mended

Found by three outside checks. In a page file it failed statements for good, with `status` healthy. In one slot of the control file, or past
the log's end, it kept the node from starting.

**Cause.** Only a wrong checksum counted as damage.

**Fix.** A block that fails three times, while another of its file can be read in between, is given to the caller as wrong bytes. That holds
for pages, patches, the control files, the two files of notes and segment headers. In the log it is damage, unless the log is seen to end before it.

**Rejected.** Taking every EIO for damage: a disk that is away for a moment would leave a lone node `unusable` for good.

A block of seals that fails twice is erased, and a file of the journal is made again from its twin.

**Not covered.** A patch file, or a file of notes, that is just one block long: nothing shows that the disk is there. The node names the error, and does not serve.

**Cost.** None while reads succeed.

**Tests.** `test_bad_disks.py`.
