# After a restart, a stale block passed for a torn write

**Found by** the fix of the same bug on a running node, which left this case.

**How it showed.** A disk lost one block of a page's write. All that differed was a value that ends in its own CRC32C. The node restarted with a later edit of that page unwritten, and answered with the old amount.

**Cause.** The page failed its CRC-64, as a torn one does. Replay took it for mended when an edit's CRC32C came out right, and that is blind to such values.

**Fix.** Each edit that does not clear its page also carries 24 bits of a second checksum, a sum of hashes of the body's words. A page that failed its seal is mended only if that matches too, in recovery and in a resumed restore.
The bits are the offsets of two empty runs, which every earlier release applies without effect. So a mixed shard needs no gate.

| Not chosen | Why |
|---|---|
| Another checksum in place of the CRC32C | No more log, but 0.5.0 must then be shut out of the shard and its repository first |
| A page whose CRC32C is right and whose CRC-64 is wrong is damaged | A plain power cut does that to catalog rows, and a single node would need a restore |
| Look for a sector that is newer than the header | A row that is locked and unlocked looks like one |
| A library's hash of the whole body | A pass over 8 KiB for each edit, under the page's latch. A sum is updated by the words that change |

**Test.** `tests/cluster/test_stale_blocks.py`.

**Cost.** Six bytes for each edit, in the log and in patches. A commit of one small row logs 207 bytes, against 186 under 0.5.0. One pass over the page at its first change after loading, and when it is shelved.
One stale block in 17 million passes that check by chance.

## Behind an edit of 0.5.0

Such an edit has no second checksum, so the first fix left the bug there whole.

**Fix.** A page whose CRC32C is right and whose CRC-64 is wrong must show that a crash can have left it so. Its edits are tried on a copy, in order, and one of three things must happen:
an edit's second checksum matches; the page's own seal comes right, as when its header is of the newest write; or an edit past the header leads to what one sector holds already, as when that sector is of a newer write.
Otherwise the page loses its body, and is damaged. This is the idea that was passed over above. It is no whole check, but no real tear fails it, so it can stand where there is no other.
A page may be loaded before replay has reached all its edits, and those are then read from the log.

**Tests.** `test_so_it_is_behind_an_edit_of_the_last_release`, `StaleSector.*`, which also tears 5,000 pages between random versions, and `LostWrite.IsNotSuspectedOfATornPageThatIsReadAheadOfReplay`.

**Cost.** For each such page, at most one more read of the log that recovery replays. By reading, a sound page could be refused, and then fetched or restored, in one case: 0.5.0 tore it in that way, recovered,
and changed the newer sector again without ever writing the page.

## What is left has no fix

Take a page with header H, and one unwritten edit by 0.5.0, which sets some bytes of sector S to X. The disk has X in S already. The CRC32C is right, and the CRC-64 is wrong.

- In run A, S held a value that ends in its own CRC32C at H, and the edit replaced it by another, X. A power cut let only S of the page's next write reach the disk. The page is sound after replay, and promise 1 asks that it be served.
- In run B, S held X at H: the edit is the sum of a change and its undoing. Another sector is stale, and holds an older value that ends in its own CRC32C. The page must be refused.

The edit and all sectors are equal in both. The header's 32 bits of CRC-64 are of a body that the node no longer has: in A of one with S's former bytes, which the edit does not record, and for any such bits there are former bytes that give them.
The log that made H is deleted. So the node's folder can be equal in both, and a shard of one node whose backups are all later has nothing else to ask. With standbys, `compare` and the background check show it.
`test_a_stale_block_behind_an_undone_edit_of_the_last_release_is_refused` is run B, and is expected to fail. On a crowded machine it passed once in seven runs, which was not traced. The case ends once the pages that 0.5.0 changed have been written.

**A second reading.** The two runs are alike, so no check can be right in every case. But they cover less than the known issue does. The edit must cover eight bytes or more of such a value, or run A has no former bytes to choose; the test's edit is of a row's header and an integer, which only a check that knew the layout of rows could tell.
And a node with standbys, or with an earlier backup and its log, could fetch every such page instead of judging it. That was not tried.

On the real system, 0.6.0 served all rows of folders in which 0.5.0 had up to 1,000 pages torn in that way, also with patches, and after 0.5.0 had recovered and changed them again.
With 1,000 such pages and about 230 MB of log its recovery took 22 s, against 2 s under 0.5.0, since each page reads the log anew.
