# Work that neither yielded nor stopped, in 0.3.0

Sessions share a thread for each processor, and nothing interrupts them. Checks from outside found six ways to hold
payments up for seconds. Each figure is one run, on a machine with 32 cores and about twice as many busy threads, so only
the large ratios mean anything. Each row's change is separate from the others'.

| What | 0.3.0 | Now | Change |
|---|---|---|---|
| Scans of 5,000,000 rows that give none to the executor: slowest payments | 219 to 4,631 ms | 18 to 28 ms | Pinning pages takes turns |
| A regular expression on 1.5 MB: slowest read of another session | 8,412 ms | 25 ms | It runs aside, as a set |
| A cached file whose reads take a second | 1,981 ms | See below | Reads go through the ring |
| 800 sessions in a table's queue | Over 60 s | 0.5 s | A list of holders and a queue for the table |
| Dropping 2,000 tables | 14.2 s, 2,126 MiB | 0.11 s, 29 MiB | Ask the catalog first, then remove |
| A payment after killing a session that rolls 1,500,000 rows back to a savepoint | Not measured again | 4 ms | It checks for a cancel |
| A row that an open job updated 2,000,000 times: a read | 737 to 821 ms | 3 to 6 ms | Shortcuts within one hold |
| The first payment to it after a failover | 1,325 ms | 2 ms | The same, and one change to the leaf |

The slow disk was played by delaying `pread`, which a session no longer calls. That shows that the call is gone, and no more.

## Why the checks missed them

The argument said that "each few rows" check for a cancel, and took rows that reach the executor for all the work there is.
It also took a cancel and a turn for one thing, though the cursor had only the first. The simulation has no workers, the SQL tests
ran on threads, and the timed runs had no long statement beside their payments. No test counted more than a few sessions in a
queue, or tables in a statement.

## Where to give way

| Option | Verdict |
|---|---|
| A call in each loop | It is how these were missed |
| Interrupt a task with a signal | Not built. It may be inside `malloc`, or hold a thread-local |
| Hand a held worker's tasks to a fresh thread | Not built, and the only one that would cover everything. A worker's ring completes requests only for its own thread, so it would need slower flags, and each use of the worker an atomic claim. Every payment would pay |
| Give way at what long work must pass: pins, large values, large allocations, file calls | Chosen. A payment pays one decrement for each pin, and reads no clock for its first 256. That cost was not measured |

So a loop that touches none of these can still hold a worker. The detector is for those. It reads the thread's own clock at
most fifty times a second and reports a lower bound, so time without the processor never counts. It does not count the thread's sleeps,
since `malloc` and page faults cause those at random; it counts calls into the file system.

Idle sessions stay aside until their next request, so the count of tasks says little about which aside worker is free. One that sleeps is now preferred.

## Regular expressions

RE2 gives up its automaton when that thrashes, for a method that nothing can stop. A thread of its own, abandoned at a cancel, would
go on burning a core. A limit on text times pattern would refuse matches that are fast. An `RE2::Set` never gives up, and calls a hook
whenever its cache is full; the hook takes turns, and throws at a cancel. Debian's shared library hides the hook, so RE2 is linked statically.
The price: a long match compiles its pattern anew, and reads all of its text even if it is anchored.
The first test of this failed, because its text repeated so soon that all states fitted the cache, and the match simply ended.

## Shortcuts within one hold

A shortcut served only snapshots older than its target. The first idea, to let readers take any shortcut between two versions of
one unseen writer, is wrong: a rollback to a savepoint may have given the row up in between, and another may have committed.
Only the writer knows. It now marks a safe shortcut with the greatest position, which 0.3.0 reads rightly too, so no format changed.
Versions that 0.3.0 wrote are still walked one by one.

## Left as it is

- A rollback to a savepoint is still work for each row, now sorted and read ahead a megabyte of records at a time. Its speed was not measured.
  To take no time, each reader would need the writer's list of undone ranges, which is a new format.
- The catalog is still loaded anew after each change. `GRANT ON ALL TABLES`, and a drop that cascades to many views or keys, thus take quadratic
  time. They take turns, can be stopped, and keep few catalogs. Those that any statement keeps now count against `query_memory`.
