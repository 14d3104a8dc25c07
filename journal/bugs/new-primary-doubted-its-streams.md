# A new primary doubted its own streams

**Found by** the simulation, seed 1143 on 8e83697.

**It showed** as a stop. etcd was away for over five seconds, a node was elected as it came back, and half a second later all its
standbys but one died. It would not put the last into the sync set, "since nothing else shows that etcd has not gone back in time".

**Cause.** For two seconds after such a gap a node distrusts what it hears, which may have waited in a buffer. A new primary's streams
are all younger than the gap.

**Fix.** That distrust ends when it begins to lead. A later gap brings it back.

**Test.** `Vigil.ANewPrimaryBelieves...`. The same seed, with the same course up to the deaths, passes.

**Cost.** None.
