# Memory stayed after a change of role

At 2 TiB, four step-downs took a node from 3.3 GiB to 9.9.

**Cause.** Closing an instance frees its page versions and pending edits, in pieces too small to have mappings of their own. glibc keeps those in the arena of the thread that allocated them,
and the next instance's threads use other arenas.

**Fix.** The node calls `malloc_trim` after it closes an instance, and before it opens one, since a repair in between reads versions too.
With 512 GiB of pages and 256 MiB of cache, twelve switchovers under load then peaked at 1,340 MiB, where the manual allows 1,408.

**Considered.** A mapping for each chunk of versions would need 32,768 of them at 2 TiB, half of Linux's default limit, and leave the pending edits as they were.

## What still grew

With 32 MiB of cache, three nodes under 1,000 payments a second were handed the role 160 times. `MALLOC_ARENA_MAX=256` stood for a machine of 32 cores. One run each, on a crowded machine:

| Build and setting | MiB after 20 | After 160 |
|---|---|---|
| 0.4.0 | 199, 185, 167 | 320, 333, 348 |
| With the fix | 198, 189, 167 | 288, 299, 277 |
| And at most 32 arenas | 195, 191, 173 | 261, 248, 231 |
| And a trim threshold of 1 MiB instead, with the mapping threshold at 32 MiB | 189, 187, 168 | 208, 208, 219 |

The maps showed heaps of about 5 MiB. Our reading is that `malloc_trim` leaves the top of every arena but the first, and that each arena sooner or later serves a thread that needs a few MiB. The last row bears that out, as it is about level from the 80th change on.

**Fix.** The threshold was 4 MiB for a while, which let 256 heaps keep 1 GiB. It is now 1 MiB, with at most 64 heaps, so their free ends take 64 MiB at most.
The test is `Heap.KeepsLittleForEachThreadThatHasEnded`. Three nodes with 32 MiB of cache, under 300 payments a second, one run each:

| MiB after so many switchovers | 150 | 300 | 900 | 1,050 |
|---|---|---|---|---|
| 4 MiB, and 256 heaps | 193, 204, 213 | 209, 232, 224 | | |
| 1 MiB, and 64 heaps | 165, 180, 182 | 179, 195, 191 | | |
| The same, for longer | 168, 184, 183 | 176, 195, 188 | 208, 217, 210 | 208, 218, 212 |

Near the end, one node's heaps spanned 69 MiB and had 12 MiB in use, so the slow rise is no leak.

**Cost.** More page faults for values of over 1 MiB, and more threads share a heap. Neither was timed.

## Beside it

- The memory limit of cgroup v1 was ignored, so a `cache_size` that could not fit was accepted. Tests: `ControlGroups.*`.
- Nothing removed old lists under `discarded/`. The newest 100 stay, since one may be the only record of commits whose loss was accepted. Test: `DiscardedLists.OnlyTheNewestHundredAreKept`.
