# Tests side by side

**Problem.** `make test` took 24 minutes on 32 cores, 20 of them in one pytest after another, with most cores idle.

**Choice.** pytest-xdist, with a worker for every three cores, as far as memory and free disk allow. Two cores get one worker.
No limit, timing or assertion changed. With 8 workers on a machine that was busy with builds (load 30 to 50), the 388 tests took
two runs of 135 s and 122 s between them. Scratch data peaked at 6.3 GB, while the torture tests ran together.

| Option | Verdict |
|---|---|
| `--dist load` | Not tried. It deals out long runs of neighbours, so the longest tests would queue on one worker |
| `--dist loadgroup`, longest first | Kept. It deals out one test at a time, and keeps the audit's 37 s fixture on one worker. The order's own gain was not measured |
| A network namespace for each test | Not tried. It needs root |
| Ports found by probing alone | Races: a port is free until its node starts, and again whenever a test stops that node |
| Ports locked by abstract sockets, in blocks of 100 | Kept. The lock has the scope of the port, and dies with its process |

**What failed.** The probe bound without `SO_REUSEADDR`, so one connection in `TIME_WAIT` spoiled a block for a minute. One test
after another had never been fast enough to spoil all 160. Side by side, 153 tests found no ports. They passed once the probe bound as servers do.

**The rest of CI.** Lint runs beside the sanitizer builds under `SCHED_IDLE`, in the time that their longest tests leave. Its gain was
not measured. Nothing runs beside the tests on real shards, whose nodes judge each other by real time. See also [the time of CI](ci-time.md).
