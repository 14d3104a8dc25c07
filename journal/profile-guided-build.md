# A build guided by a profile

**Problem.** A profile of a payment is flat: hundreds of functions with under 1% each. An early trial on 0.3.0 gained 12 µs for a single payment from
profile-guided optimization, and as much from putting the heap on huge pages. Both were measured again once sessions shared their plans.

The method is the second of [those for small gains](engine-processor-time.md#how-small-gains-were-told-apart): per cent of the primary's processor
time, with all data cached and a 95% interval.

| Against the plain build | Eight in a round trip, no receipt | Singly, with a receipt |
|---|--:|--:|
| Guided, with GCC's own idea of what is hot | −5.4 ±2.8 | −4.3 ±5.7 |
| **Guided, and whatever ran at all counts as hot** | −5.1 ±4.6, and about −7 | −1.4 ±1.8, and about −6 |
| The same, linked by GNU ld, which groups hot code | −8.6 ±3.4 | −3.7 ±5.0 |
| The same, on `2888610` with a newer page store | −3.3 ±4.0 | −3.2 ±2.2 |
| jemalloc on huge pages | +1.4 ±4.3 | +0.4 ±1.9 |
| glibc's heap on huge pages, in one arena | | −0.7 ±2.8 |

With receipts and eight in a round trip, nothing shows (−0.8 ±3.4 and −0.5 ±3.2). So the gain is about 3 to 5% where statements are the cost, and less than the trial's.

Side by side, the two linkers did not differ (1.3 ±3.4 and 2.2 ±3.6, in opposite directions), so mold stays. Three ledgers that the training never runs gave −2.7 ±8,
−0.1 ±31 and −6.6 ±12 in plain alternated runs: no loss shows, and no gain is proved.

**Huge pages gain nothing any more.** Presumably they had hidden the cost of each session's own plans. The heap stays glibc's.

## Choices

- **The profile is made during `make package`**, by `bench/train.py`. A stored one would go stale with every change. The program uses the same instructions as before.
- **The training is broad:** payments in five ways on more data than the cache holds, then the statements of the `sql` and `plans` benchmarks, with a standby. GCC optimizes for size
  what is rare in the profile, and one user's rare path is another's hot one. So anything that ran counts as hot, and what never ran is compiled as usual.
- **The training runs again on the finished program,** since the tests use the plain build. It checks each payment's answer and the books.
- **No link-time optimization.** It had gained nothing measurable, and it would let the compiler keep the address of `errno` across a task's move to another thread.

The price is time: `make package` takes about 48 minutes of one core, and shares no object file with `make build`. On a busy machine
with 14 compilers it took 5 minutes. Two builds of one commit are no longer the same bytes.
