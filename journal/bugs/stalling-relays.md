# The torture run's relays cut every link by themselves

**Found by** CI, which refused the first form of 0.4.0 for `test_promises_hold_under_faults[disks]`.

**It showed** as "generator didn't yield", 2 s into making the ledger. The error behind that went only into the record, which was lost.
Making the ledger 200 times, on 32 cores at a load of 50 to 130, failed in that way 5 times. Each time the standbys had heard nothing
for 0.3 s during the largest INSERT and had elected another primary, which rightly ended the session.

**Cause.** The relays that stand in for the network were threads of the fault driver, and shared its interpreter lock and its share of the
processors. On a busy machine they all stood still for up to 0.68 s: a partition that nobody had ordered. 0.3.0 passed only because its seed
drew a `failover_timeout` of 1 s. 0.4.0 draws one more setting before it, so the same seed gives 400 ms.

The ledger was made side by side in each row of a pair, at a load of 100 to 180:

| Links | Program | Runs | With a silence | Failed |
|---|---|--:|--:|--:|
| Relays in the driver | 0235989 | 66 | 18 | 4 |
| Relays in the driver | d8d19d6, at 400 ms | 66 | 4 | 1 |
| Direct | 0235989 | 66 | 0 | 0 |
| Later: relays in the driver | 0235989 | 66 | 4 | 0 |
| Later: relays in their own process | 0235989 | 88 | 0 | 0 |

0.4.0 meets more silences than 0.3.0 behind the old relays, probably since its standbys pass shares of a burst to each other, which
keeps more relay threads busy. That was not separated.

**Fix.** The relays have a process and a session of their own. No timeout, seed, workload or rule changed, and any error in making the
ledger still fails the test, now with its own message. On 300d530 the test then passed 60 runs in a row, two at a time, at a load of 65 to 210.

**Wrong guess.** That a primary took its shared disk for a slow one, and handed over. No failed run had a `health.gave_way` event.

**Not chosen.** To retry the set-up after a failover, which would have excused a needless one; and to give the seed its old timeout back.

**Cost.** One more process for each shard under torture.
