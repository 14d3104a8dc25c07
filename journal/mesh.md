# A mesh for the log, late shares, and the pace of catching up

**Problem.** With [two direct copies](routes.md), the primary sends twice the rate of log. Plain TCP along that tree did not carry 300 MB/s
on our machines, and along a mesh it did. A returning node used 57% of its link. And at a quiet peak, p99 often passed 200 ms.

**Method.** Five 8-core machines, TLS, three zones, MinIO, `payments` on 200,000 accounts so that the disk is no limit, 128 clients
with eight payments in a round trip. Runs took 6 to 20 s, so none shows a rate that is *held*. Two sets of machines:

- **A:** the hypervisor took 15 to 55% of one standby's processors, and at times 10 to 20% of a second one's.
- **B:** it took 10 to 25% of two standbys'.

All of a machine's traffic, in and out, passes one tunnel thread, and came to 450 to 600 MB/s beside the database. "Capped" is set A with
150 MB/s each way for each machine, which is how a real link behaves. The same route varied by a fifth from run to run.

## The mechanism

A standby subscribes to each *share*, which is every n-th stripe, at the source that its route names. A relay passes bytes on from its
window of early chunks. So every route is only a table. Asking for each stripe, as 0.3.0 does, bounds the rate by stripes in flight over the round
trip; that is probably why small stripes lost there. A subscription has no such bound.

## The routes compared

d913689 has all of them, chosen by the file that `TIDELINE_ROUTES` names. Flat out, in thousands of payments a second:

| | Tree | One direct copy, and a mesh for the rest | The same, with the direct one as a relay | Two direct copies, halves for the rest | Full mesh | 0.3.0 |
|---|--:|--:|--:|--:|--:|--:|
| Copies that the primary sends | 2 | 2 | 1.67 | 2 | 1 | 2 |
| Copies that cross zones, by arithmetic; the least is 2 | 3 | 3.5 | | | 3.33 | 3 |
| Capped | 7, 7 | 9, 10 | 10 | | 11, 12; as it is now, **12 to 18** | 8 |
| Set B | 28, 27, 29, 30 | 26, 22 | 22 | 24 | 26, 30; 27, 21, 25 with a flaw, below | 27, 24 |
| There, the worst standby lacks, in MB | 19 to 243 | 4 to 45 | 6 | 79 | 0 to 66 | 124, 198 |
| Set A | 31, 26 | | | | 29, 31 | 28, 31 |

At 12,000 a second on set A, in ms, for each 2 s:

| | Tree | One direct copy and a mesh | Full mesh |
|---|--:|--:|--:|
| p50 | 6 | 6 | 11 to 14 |
| p99.9 before a fault | 12 to 30 | 15 to 19 | 27 to 38 |
| A standby hangs for 3 s; in the meshes it is a relay | 13, 16 | 17, 22 | 28, 32 |
| It runs for 10 ms in 200 | Not run | Not run | 38, 40 |

The trees' first 2 s under the cap made 5,000 in both releases, and later ones 8,000 to 9,000. Capped, at 10,000, a hanging relay took p99.9 from 35 and 42 ms to 67. At 14,000, one that was also in the sync set left it at 47.

**Both the tree and the full mesh stay, and the primary chooses.** The mesh doubles a commit's time on these machines, so it is used only after
log has queued for the sync set for two seconds. Where the primary's link is the limit, it then carries up to twice as much: 18,000 a second is all of a capped link, and a relay that drops out leaves 12,000. One direct copy has the tree's latency, but also its two
copies, and carried no more where links were not capped.

**We expected more of the mesh, and missed 40,000.** Five copies of the log, one of them to the archive, have nine ends on five machines. Where in and out
share one limit, some machine thus moves 1.8 times the rate of log, whatever the route; tree and mesh both have 2. The mesh only moves that load from the primary to the
standbys. Peak needs 670 MB/s, and these machines gave 450 to 600. The trial with plain TCP had also spread the archive's upload over
all standbys, and left the tunnel a processor. Since the weakest relay then sets the pace, the primary goes back to the tree if the mesh queues and carries less.

Left to choose, on set A and flat out, alternately with 0.3.0. Flow control is in the new figures too:

| | Payments a second | p99, ms |
|---|--:|--:|
| 0.3.0 | 30,000; 27,000; 23,000 | 199 to 242 |
| The mesh after half a second of queue | 28,000; 23,000 | 90, 95 |
| **After two seconds, against the tree's best rate** | 32,000; 26,000 | 72, 105 |

Half a second into a burst, on new connections, the tree showed 170 MB/s of its 250, so a slower mesh passed for the better route. The capped runs were made before that change.
In the slower run of each pair, three standbys fell 100 MB to 1.2 GB behind, and the sync set shrank to one: catching up yields to commits, and at overload those leave nothing.

## Late shares

A commit in a mesh needs every relay. So what is late is also fetched over another connection, and that turned out to be the larger gain, **in the tree too**. Single connections
stall for about 200 ms on these machines; we suspect a lost last packet, or BBR probing for its round trip. The tree on set A, flat out, with and without
this change and nothing else, alternately:

| | Before | After |
|---|--:|--:|
| Payments a second | 28,000; 30,000 | 31,000; 34,000 |
| p99, in ms | 211; 180 | 63; 70 |
| p50 and p99 at 14,000 | 6 to 7; 9 to 15 | 6 to 7; 10 to 24 |
| p99 in the first 2 s of load on a new stream | 34 to 42 | 95, 154; with a short window and earlier conduits, 49, 67 and 134 |

The last row is a cost that we did not get rid of. A stream begins with one conduit, and changes to eight new ones under load.

What failed:

| Rule | Result |
|---|---|
| Whoever finds a relay late turns to the primary | Collapse. At the limit every relay is late, and the primary sent 700 MB/s for 210 of log, more than in a tree. Now only the sync set asks the primary, and only for what commits wait for; others ask standbys |
| Late is 16 ms behind the other shares | With full links all shares differ by more. Capped, the primary sent 1.5 copies in the mesh. Counting from three times the usual lag made that 1.3, and 12,000 a second of 11,000 |
| Hurry only if the late share itself is past the saved position | The flaw above. The first fetch moved that position past the share, which then counted as sound for 60 ms. It is the standby that must be at the front |
| Helpers offer only saved log | While commits waited for a new member of the sync set, a candidate that was behind could never get there. Found by reading; it has a test |

Turning from a relay that holds commits up for a tenth of the time was not measured by itself.

## Catching up

0.3.0 had two stripes in flight from each member of the sync set, whatever the link could take. Now a standby asks each source for as much as that brings in 16 ms. Set A, 14,000 a second, 6 s away:

| | Intake, MB/s | Back within 32 MiB | Clients' p99 meanwhile, ms |
|---|--:|--:|--:|
| 0.3.0 | 250 to 390, mostly 290 | 3.6 s | 10 to 66 |
| **16 ms**, tree | 380 to 410 | 2.6 s | 16 to 24 |
| 32 ms | 380 to 420 | 2.6 s | 16 to 59 |
| 64 ms | 330 to 400 | 3.3 s | 12 to 15 |
| 16 ms, mesh, where the primary helps too | 380 to 400 | 2.6 s | 28 to 50 |
| 16 ms, capped at 150, 10,000 a second | 150 | At the floor | 41 to 72, from 30 |

One run each. A fourth source and longer queues added nothing, so the receiver's tunnel is the limit. Letting the primary help in a tree cost commits a tenth
of its link whenever a standby limped, so it helps only in a mesh, or [one that starves](flow-control.md#standbys-that-starved).

## The processor

Not improved for each copy. In the primary's sending threads about half is AES-GCM, a fifth wake-ups, a fifth the kernel's TCP and a tenth copies. The mesh
halves the copies sent, and took those threads from 0.78 to 0.44 of a core, at 28,000 and 25,000 a second. A standby has one copy more than before, through its window.

Reading 96 KiB of TLS records in one call, not one record, made no difference: 550 to 1,070 µs a megabyte, for 570 to 900. Dropped.

A standby with less than 1 MiB of log a second now has one conduit, not eight, and so has its source. A busy member of the sync set has ten.
