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
Edits that 0.5.0 wrote have no such check, and one stale block in 17 million passes by chance. `test_a_stale_block_behind_an_edit_of_the_last_release_is_refused` shows the first, and is expected to fail.
