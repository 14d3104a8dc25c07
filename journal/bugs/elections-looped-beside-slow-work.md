# Elections looped beside a resyncing partner, slow syncs or a slow archive

**Found by** the outside checks of roles and elections, on 0.3.0: dozens of claims, and no primary.

**Cause.** The winner waited three timeouts for a standby's first flush, and its next claim made that standby begin again. With slow syncs on all disks, a candidate also took its own for hung, since its idle peers showed no delay.

**Fix.** It waits for as long as a partner reports that it is preparing its log. The wait for a connected partner, and for its own disk, doubles with each claim that came to nothing.

**Test.** `test_an_election_waits_for_a_partner_that_is_slow_to_get_ready`, `test_an_election_ends_although_every_disk_is_slow`.

**Cost.** After many failed claims, a candidate whose disk really hangs keeps its claim for longer.
