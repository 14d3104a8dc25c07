# A torture run lost its session while it made the ledger

CI refused a commit for the story `damage`, with seed 1. The server closed the connection during the last statement of the set-up, before any fault. Only the traceback came back, and no node's log.

## What was tried, on that commit

The set-up alone ran 240 times, beside builds and other tests at a load of 40 to 100. It never failed. So each suspect was made to happen just before that statement, once:

| Suspect | Outcome |
|---|---|
| All links stand still for 0.6 s | The statement succeeds |
| Every node's disk stalls for 0.6, 2 or 5 s | The same |
| etcd stands still for 3 s | The same |
| **Only the primary's disk stalls, for 0.6 or 2 s** | **The same error** |
| **The primary gets no processor for 0.6 s** | **The same error** |

By reading, we ruled out a signal from another test, a clash of ports, and that commit's changes to the harness, which are off in this story. Our first guess had been a stall of the relays.

## The likely cause

Seed 1 draws `failover_timeout=400ms`. The set-up writes 40 MB and then commits small statements, on a disk that nine other tests share. A primary that stalls alone for that long is replaced, as it should be, and its sessions end.
All the rest of the run allows for that, but the set-up did not. **This fits, and is not proved for that run:** a crash would have looked the same, and left no line in the log.

## The fix

The set-up begins again, twice at most, if the timeline has changed. A lost session without a change of primary still fails, and so does a node that ends by itself. No limit, seed or load changed.

A node now [logs where it crashed](a-crash-left-no-trace.md). Every failed test's report begins with its exception, and a torture run adds the nodes' last crash, loss of role and warning.

The tests are `test_the_ledger_is_made_though_a_stall_replaces_the_primary` and `test_an_exception_names_the_crash_behind_it`.
