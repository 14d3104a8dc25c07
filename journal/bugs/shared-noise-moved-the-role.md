# Noise that all nodes shared moved the role

**Found by** the outside check under load, on 0.3.0: busy loops on every node's processors changed the primary three times in six bursts.

**Cause.** A fair scheduler holds back the busy primary, and wakes its nearly idle standbys on time. So only the primary seemed to limp.

**Fix.** A primary that waits for its processor first has its successor work for some hundredths of a second. That must get half a core, or four times what the primary gets.

**Test.** `test_a_starved_primary_stays_if_its_successor_would_get_no_more`, `ProcessorTrial.ASuccessorThatIsAsCrowdedWouldDoNoBetter`.

**Cost.** A starved primary gives way that much later.
