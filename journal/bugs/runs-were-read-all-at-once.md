# A fill or a rollback took gigabytes of memory

**Found by** the outside check at volume.

**How it showed.** With 73 MiB of pages, a fill peaked at 1.5 GiB.

**Cause.** `read_changes()` holds every run's list of the wanted pages before it merges them. Many runs held the same pages, and many threads read at
once.

**Fix.** `RunCover` reads portions of which the runs hold 16 MiB, and at most 48 MiB at a time. A rollback stages 64 MiB at a time.

**Test.** `Portions.BoundWhatManyRunsHoldOfTheSamePages`. No test of the project measures the process.

**Cost.** Fewer requests are under way where runs are dense. The time was not measured.
