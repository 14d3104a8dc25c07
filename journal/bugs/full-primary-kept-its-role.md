# A primary with a nearly full disk kept its role, and refused writes

**Found by** the outside check of storage, on 0.3.0. Both standbys had room.

**Cause.** Only slowness moved the role.

**Fix.** After five seconds without room it makes an ordinary switchover, if a standby and a partner for it each have 64 MiB to spare. Disks that fill alike so move nothing.

**Test.** `test_a_primary_with_a_full_disk_gives_way`, `StandbysRoom.ItTakesTwo...`.

**Cost.** Open transactions are rolled back, as in any switchover. It stays under `pause`, in a shard of two, and beside standbys of 0.3.0, which do not tell their room.

**Sibling.** A growing shard seats a standby of the primary's own zone, but ignored its room, so commits would have hung on its full disk. Found by reading. `StandbysRoom.ThatOfASeatedOne...`.
