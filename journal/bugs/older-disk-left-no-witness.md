# An older disk passed over writes that the archive had missed, and a power cut waited for a dead machine

**Found by** the tester of [the first fix](lost-disk-took-etcd-back.md). Both were known issues.

**How it showed.** n1 saves with n2, and n3 is down. n2 freezes, n3 returns and takes its place, and the repository misses the next writes. n3 goes down, and n1 comes back on an older disk.
n2 led without those writes. And to keep a similar state safe, a shard whose nodes all restarted beside a dead machine of its own etcd waited for an operator.

**Cause.** An archive that showed nothing later was taken for a witness. It is none, since nothing made it a party to the change.

**No member can be the witness.** Take n1's copy at the moment that n2 stops. From then on only n1 and n3 do anything. If n3 is unheard and n1 is that copy, then n1, n2 and their etcd are byte for byte
what a power cut at that moment leaves. Notes of the record's revision change nothing: n1's goes back with its disk, and asking for n2's would forbid replacing a lost standby. A counter of heartbeats only narrows the moment.

**Fix.** A fourth witness. Before a node from outside the sync set may save writes, or a member is added, three of the members and the repository durably note the record's generation (`shard/notice.h`).
A reader who hears all but one of them, of which one may be older, meets a notice. Without one, later writes can only be on the old primary and sync set, and the election goes on unless two of those could hide them.

**Test.** `tests/cluster/test_older_etcd.py`: `test_a_shard_restarts_without_one_machine`, `..._passes_over_no_write_that_the_repository_missed` (the old program loses in some runs; in others the archive happens to be ahead),
`test_a_deposed_primary_hands_nothing_over...[False]`, `test_a_returning_node_saves_writes_once_a_third_witness_knows`. `Notice.*`, `Losses.*`.

**Cost,** only with the shard's own etcd. One sync on three nodes when an outsider joins the set. A file, a folder in the repository, a request, and a field of the report. And two new waits:

| State | Why it must wait |
|---|---|
| Of three nodes, one returns while another is down and the repository is away | There is no third witness. It goes on by itself when either is back |
| Both synchronous machines fail at once, one stays off, and etcd was gone for over five seconds | To the primary this is the same as being cut off while those two elected and saved, after which one came back older. An ordinary failover must not wait for the repository, so it leaves no notice. The same holds with two members unheard, and for three nodes in two zones |

**What remains.** 0.3.0 gives no notices, so until all nodes are upgraded only the archive stands against an older disk. A node that crashes between a notice and its change leaves a doubt until the record next changes.

## A single node on an older folder

It led without archived writes if the repository was away at its start. A snapshot of its disk and a crash leave the same bytes, so it now waits for the repository, unless an etcd on another machine has witnessed a clean stop.
Tests: `test_a_single_node_on_an_older_disk...[late]`, `test_a_single_node_on_older_files_waits_for_the_repository`.

**Cost.** A single node that restarts in any other way while its repository is away takes no writes until that is back, or until `failover --accept-data-loss --without-repository`.

**Failed attempt.** At first the boot's id and the log folder's inode excused a process that had only crashed. Files that are overwritten in place keep both, and so does a volume that is rolled back. The files' times of change would catch only the former.

**Not chosen.** Writing the saved position to etcd each second fills an etcd that is not compacted, and still leaves a gap.
