# Scale of 0.2.1

What was measured with a machine for each node and up to 20 GB a node, with 40 shards on one etcd, and what follows on paper for 2 TB.
**2 TB was not run, and 40,000 `receipts` a second were not reached on these machines.**

## Method

Five nodes in three zones each had a virtual machine with 8 cores of an AMD EPYC and 32 GiB. A sixth ran `pgbench`, and
one with 4 cores ran MinIO. The shard came from `tideline init`, with TLS everywhere and the archive on. Each figure is
from one run of e231229 unless it says otherwise; † marks one from an earlier commit, on other machines.

The network was a tunnel served by one thread on each machine. Eight TCP connections carried 120 to 520 MB/s from the
primary's machine to another, depending on which. **Machines and links differ by up to a factor of two,** so compare only
figures from the same ones.

```sh
bench/machines.py fill   --config shard.toml                      # once
bench/machines.py client --config shard.toml --start-at T         # on the client's machine
bench/machines.py node   --config node.toml --start-at T --name n1 --pid-file n1.pid    # on each node's
```

Every run checked the books on all five nodes, and that no acknowledged payment was lost.

## Size

These runs had three such machines. `pgbench` shared the first primary's. MinIO, storing to memory, shared a standby's.
The load was `ledger` at 10,000 a second, with `redo_distance = "1GiB"` and a cold cache. The standbys were frozen
for 3.5 s while the primary ran a batch job of 450 MB of log. It was then killed, and started 10 s later.

| Data a node | 2 GB, two runs | 20 GB, two runs | 20 GB |
|---|---|---|---|
| Cache | 200 MiB | 200 MiB | 2 GiB |
| Copied by the rewind | 307 and 296 MB | 307 and 386 MB | 0 |
| Rejoin, to under 1 s behind | 4.0 and 4.5 s | 3.6 and 4.6 s | 1.2 s |
| Rate during the rejoin | 9,200 and 10,000 | 8,300 and 8,000 | 10,100 |
| Commit p99 during the rejoin | 929 and 44 ms | 946 and 1,624 ms | 51 ms |
| Top rate, 256 clients | 15,300 and 20,100 | 19,300 and 11,900 | 24,700 |
| Commit p99 | 11.9 and 12.5 ms | 6.1 and 93 ms | 4.6 ms |
| Commit p99 during a full backup | 7.3 and 14.3 ms | 5.8 and 7.5 ms | 4.5 ms |
| That backup | 5.0 and 3.4 s | 37 and 40 s | 37 s |
| Most memory of any node | 0.5 and 0.6 GiB | 0.5 GiB | 2.4 GiB |

In the three slow rejoins, the rewind's pages and the clients' replies came over the same link. In the second run at 2 GB
another node was the primary, so they did not. Faster machines† took 3.3 s for the rejoin at both sizes, and 15 s for the
backup of 20 GB.

A rewind copies only pages that the old primary had to write past the fork. With 2 GiB of cache it had written none.

`tideline restore`† on a machine whose disk gave 5 GB/s, with nothing in the kernel's cache; the range of three runs.
The 20 GB repository was in memory, and the others were on the same disk.

| Backup | Log | `cache_size` | Seconds |
|---|---|---|--:|
| 20 GB | None | 2 GiB | 3.6 to 4.2 |
| 20 GB | 6.2 GB of `ledger` | 2 GiB | 7.5 to 10.8 |
| 20 GB | The same | 200 MiB | 17.4 to 19.8 |
| 1.8 GB | 5.2 GB of `ledger` | 1 GiB | 4.3 to 4.5 |
| 1 GB, growing to 2 | 8.0 GB of `receipts` | 8 GiB | 2.9 to 3.2 |
| The same | The same | 200 MiB | 8.2 to 8.8 |

## Separate machines

With 4 million accounts and 8 GiB of cache. The round trip between zones was set to 2 ms for the first figure of each cell, and to
3 ms, on other machines, for the rest. Connecting took 2.4 to 4.2 ms, within a zone too.

| | `ledger`, 384 clients | `ledger`, 256 clients, 3 ms only | `receipts`, 256 clients |
|---|---|---|---|
| Top rate | 29,900; 30,500 and 31,800 | 27,200 | 11,700; 11,300 and 12,200 |
| Slowest standby behind, at that rate | 0.2 s | 0.2 s | 0.2 s |
| Archive behind | 0.6; 0.5 and 0.5 s | 0.2 s | 6.3; 0.3 and 0.3 s |
| Fixed rate | 20,000 | 10,000 | 8,000 |
| Commit p50 | 5.6; 6.6 and 8.3 ms | 4.2 ms | 5.4; 6.7 and 6.7 ms |
| Commit p99 | 309; 206 and 738 ms | 9.4 ms | 28; 28 and 201 ms |
| In a backup | 18; 20 and 24 ms | 7.3 ms | 34; 19 and 34 ms |
| In a rejoin | 10; 1,001 and 32 ms | 9.2 ms | 12; 112 and 24 ms |
| Rejoin after 10 s | 0.9; 1.2 and 1.5 s | 1.0 s | 1.5; 1.7 and 1.5 s |

Each p99 of 200 ms or more comes from a phase that ran above the fixed rate: `pgbench` was still making up for payments
that fell due while its clients logged in.

Faster machines† reached 56,000 `ledger` and 19,400 `receipts` a second. The difference lies in the machines: on those
with 3 ms, version 0.2.0 made 30,600 `ledger` a second too.

**The network held `receipts` to half of peak or less.** Moving the clients to the primary's machine, or feeding fewer
standbys, lifts the rate until the 8 cores are the limit too. Two runs† of `pgbench` each, on the faster machines:

| Nodes | `pgbench` runs on | `receipts` a second | Primary sends, MB/s | Its tunnel's thread busy | Its cores idle |
|---|---|---|---|---|---|
| 5 | Its own machine | 16,900 and 18,500 | 800 and 850 | 95% | 40% |
| 5 | The primary's | 22,900 and 24,000 | 950 | 82% | 25% |
| 3 | Its own machine | 23,000 and 24,800 | 610 | 89% | 38% |
| 3 | The primary's | 28,200 and 29,500 | 650 and 690 | 70% | 23% |

**The primary sends the log once to each standby and once to the archive.** For four standbys at 300 MB/s that is
1.5 GB/s, so give it a 25 Gbit/s link. A busy standby takes its log over eight connections; see
[the journal](separate-machines.md).

## Losing a node

`bench/machines.py --faults` runs on the same machines. An outage is the longest gap between one client's
commits, so it includes detection and that client's login.

| Lost | Load | Rounds | Median | Worst |
|---|---|--:|--:|--:|
| The primary, by a crash | `ledger` flat out, 33,000 a second | 8 | 0.13 s | 0.28 s |
| The same, for the median of 128 clients that reconnect at once | `ledger` flat out, 32,000 | 15 | 0.68 s | 0.77 s |
| A synchronous standby, by a crash or by silence | `ledger`, 20,000 | 10 | 0.013 s | 0.022 s |
| The primary's machine, cut off with its member of etcd† | `receipts`, 5,000 | 6 | 1.07 s | 1.68 s |
| The same, for a client that [must notice it and tries that host first](../docs/clients.md#finding-the-primary)† | The same | 6 | 2.49 s | 2.53 s |

The 128 clients share 8 cores, and take 0.5 s† to log in to a healthy primary too; the slowest was back after 0.97 s.
In half of the cuts the machine had etcd's leader; the slowest was one of those. The cuts were made outside the script.

Overload caused no failover in 55 s of `receipts` from 1,900 clients, with 64 busy loops and `fio` on every node's machine†.

## Many shards

`bench/many_shards.py` ran 40 shards of five nodes, and their one etcd of three members, all on one of these machines,
with TLS and one light client a shard. It killed every primary at once, and started them 10 s later. No commit was lost,
and each shard held one election.

| Three runs, each on another machine | Median | Slowest |
|---|---|---|
| Write outage | 0.64, 1.53 and 1.54 s | 0.85, 1.94 and 1.92 s |
| Rejoin | 0.55, 1.09 and 0.81 s | 0.77, 1.37 and 1.16 s |

An idle node used 0.4 to 0.6% of a core.

## Faults on separate machines

The [torture run](../tests/torture/README.md)'s clients and checker watched five nodes of two cores for seven minutes, with
32 MiB of cache:

```sh
python3 -m tests.torture watch --config shard.toml --seed 86301 --seconds 415 --rate 2000
```

Meanwhile came 13 power losses, five of them of all five machines, and 17 partitions, nine of them one-way. The primary was
also frozen four times, and killed four times ahead of its standbys. The checker found no violation in 89,453 acknowledged
writes, 44,482 reads, 23 changes of primary, 12 rewinds and 76 restores. These power losses drop unsynced
buffered writes but keep direct ones, so torn pages and log are tested only on the simulated disks of the torture run and the simulation.
The audit passed under the same faults.

The steps of [Getting started](../docs/getting-started.md#a-shard-on-real-machines) and [Operations](../docs/operations.md) ran on
separate machines too, from the Debian package, with TLS and an encrypted repository in MinIO. Each machine ran systemd in
a container. The shard took a scheduled backup and a switchover under load, and replaced a destroyed primary. Then every
node was destroyed. Three new machines, restored to a time, held exactly the 102,046 transfers and the balances of that moment.

A restore to a time goes by the clock of the node that was primary then, so keep the nodes' clocks in step.
