# What the fixes of 0.6.0 cost

**Question.** 0.6.0 has fixes only. What do they cost in speed and availability, beside 0.5.0?

**By the medians of three short runs, the top rate is 11% lower, and the primary spends 18% more processor time on a payment.**
At 20,000 payments a second, p99 rose from 6.0 to 7.1 ms. Writes pause about 20 ms longer after a crash, and about 70 ms longer after a primary falls silent.
A rejoin by rewind takes 0.14 s longer. A node's peak memory fell from 2.0 to 0.85 GiB. All six runs passed every check.

| Median and range | 0.5.0 | 0.6.0 |
|---|--:|--:|
| Top rate, payments a second | 77,569 (70,117 to 78,871) | 68,962 (57,523 to 71,820) |
| Flat out: p50, ms | 6.09 (5.97 to 6.59) | 6.72 (6.46 to 8.03) |
| Flat out: p99, ms | 17.05 (17.05 to 19.58) | 20.37 (19.58 to 24.35) |
| Flat out: the primary's µs for a payment | 136 (136 to 140) | 161 (154 to 168) |
| Quiet: p50, ms | 2.60 (2.60 to 2.65) | 2.87 (2.70 to 3.17) |
| Quiet: p99, ms | 5.97 (5.85 to 6.09) | 7.13 (6.46 to 7.87) |
| Backup, s | 3.29 (3.20 to 3.30) | 3.41 (3.40 to 3.54) |
| In the backup: p99, ms | 6.21 (6.21 to 6.59) | 7.72 (6.72 to 9.23) |
| The worst client's outage, with the freeze, s | 1.724 (1.685 to 1.770) | 1.723 (1.719 to 1.742) |
| Rejoin by rewind, s | 0.85 (0.84 to 0.93) | 0.99 (0.95 to 1.08) |
| In the rejoin: p99, ms | 33.42 (27.97 to 35.47) | 36.90 (34.09 to 36.90) |
| The archive behind at worst, s | 0.08 (0.08 to 0.09) | 0.16 (0.15 to 0.20) |
| A node's peak memory, GiB | 2.03 (1.83 to 2.15) | 0.85 (0.84 to 0.89) |
| Crash: pause in writes, s | 0.048 (0.042 to 0.061) | 0.066 (0.055 to 0.067) |
| Crash: rejoin, s | 0.16 (0.15 to 0.16) | 0.16 (0.15 to 0.17) |
| Silence: pause in writes, s | 0.984 (0.979 to 0.986) | 1.053 (1.026 to 1.064) |
| Silence: rejoin, s | 0.16 (0.15 to 0.17) | 0.16 (0.15 to 0.21) |

The rows for crash and silence cover six losses for each release. The others cover three drills.

## The last code

The same runs were repeated with 77393ea6 as 0.6.0, three of each in turn. All passed every check. **The top rate was then 21% lower.**

| Median and range | 0.5.0 | 0.6.0 |
|---|--:|--:|
| Top rate, payments a second | 78,127 (73,075 to 79,108) | 61,465 (57,838 to 68,150) |
| Flat out: the primary's µs for a payment | 140 (137 to 143) | 166 (159 to 171) |
| Quiet: p99, ms | 6.21 (5.97 to 6.33) | 7.13 (6.59 to 8.03) |
| Crash: a run's median pause in writes, s | 0.050 (0.050 to 0.053) | 0.067 (0.066 to 0.067) |
| Silence: the same | 0.984 (0.982 to 0.986) | 1.060 (1.042 to 1.062) |
| The virtual cores waited for the host, s | 2.8 (0.9 to 5.4) | 16.8 (11.4 to 66.7) |

The host held 0.6.0 up longer in each of its runs, so part of that may not be the program's doing. The rest of this entry is about the first six runs.

## How sure this is

The ranges of the top rate overlap, so the size of that loss is uncertain. Each release had its lowest top rate in the run whose cores waited longest for the host, and those runs count.
In the other two runs of each, 0.6.0 was still 7 to 13% slower.
The ranges do not overlap for the primary's processor time, the quiet latencies, p99 in the backup, the archive's delay, the rejoin by rewind, the pause after silence, or memory.
They do for the pause after a crash. The clients' outage in the drill and the short rejoins after a crash or silence show no change.

Nothing was profiled, and no fix was measured alone, so these runs do not say which fixes cost the time.
All data was in memory, so an added flush or read of a disk would hardly show. The peak of 40,000 a second was not offered through a backup or a rejoin.
Each failover lost one node while etcd was sound, so [the elections that now wait](../docs/failover.md#when-etcd-has-restarted) were not measured.
The ledger is a quarter of that in [the rigs](rigs-0.5.0.md), whose figures do not compare with these.

## Method

0.5.0 is e55da5e, and 0.6.0 is 2798f1aa. They ran in turn, 0.5.0 first, on a virtual machine with 32 cores of an AMD EPYC and 128 GiB that ran nothing else. There was no warm-up run.
Five nodes and the repository were in `/dev/shm`. Each release used its own checkout's scripts. The source of the load generator and of `failover.py` is the same in both,
and `drill.py` differs only in how it waits for the comparison of pages and keeps a failed run's logs.

Each checkout was built with `scripts/install.sh build run && make build`. Untouched memory is slow on that machine, so this ran once before the first run:

```sh
for i in $(seq 16); do timeout 60 dd if=/dev/zero of=/dev/shm/touch.$i bs=1M count=5120 status=none & done; wait; df -h /dev/shm; rm -f /dev/shm/touch.*
```

A run is this script, in `bash` at the top of the checkout:

```sh
D=$(mktemp -d /dev/shm/cost.XXXX); export TMPDIR=$D
P="timeout -s INT -k 10"
$P 140 /usr/bin/python3 bench/drill.py tideline --dir $D/d --var accounts=500000 --cache-mb 256 --clients 64 \
  --load-flags='-b8 --scram-iterations=1' --warm-s 3 --seconds 8 --rate 20000 --down-s 5 --limit 60 >$D/d.out 2>$D/d.err; a=$?
for s in $D/d/*/; do $P 10 build/bin/tideline cluster down --dir $s; done >/dev/null 2>&1; rm -rf $D/d
$P 80 /usr/bin/python3 bench/failover.py --dir $D/f --var accounts=100000 --cache-mb 256 --clients 32 \
  --rate 10000 --rounds 2 --seconds 2 --down-s 2 --limit 30 >$D/f.out 2>$D/f.err; b=$?
$P 10 build/bin/tideline cluster down --dir $D/f/shard >/dev/null 2>&1
[ $a = 0 ] || tail -c 300 $D/d.err; [ $b = 0 ] || tail -c 300 $D/f.err
/usr/bin/python3 - $D/d.out <<'E'
import json, sys
r = json.loads(open(sys.argv[1]).read() or "{}")
for p in "top quiet backup rejoin".split():
    print(p, *(f"{k}={v}" for k, v in r.get(p, {}).items() if k != "acknowledged"))
print("by", (r.get("rejoin_detail") or {}).get("method"))
K = "write_outage_s worst_lag_s compare_s restore_s peak_memory_gib same_pages invariants_hold nothing_lost divergence_gone restore_whole client_outages failed failed_while"
print(*(f"{k}={str(r[k])[:200]}" for k in K.split() if k in r))
E
grep -a outage_s $D/f.err; cat $D/f.out
rm -rf $D; echo "exit drill=$a failover=$b"; [ $a$b = 00 ]
```

## Every run

The runs are listed in their order.

### The drill

The load is `payments` on 500,000 accounts, from 64 clients with eight payments in a round trip. It ran flat out, and then at 20,000 a second.
The standbys froze for 1.5 s, and the diverged primary was killed. It was started again 5 s after the failover.

| | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 |
|---|--:|--:|--:|--:|--:|--:|
| Top rate, payments a second | 78,871 | 57,523 | 77,569 | 68,962 | 70,117 | 71,820 |
| Flat out: p50, ms | 5.97 | 8.03 | 6.09 | 6.72 | 6.59 | 6.46 |
| Flat out: p99, ms | 17.05 | 24.35 | 17.05 | 20.37 | 19.58 | 19.58 |
| Flat out: p99.9, ms | 25.33 | 35.47 | 25.84 | 29.68 | 27.97 | 27.42 |
| Flat out: log, MB/s | 640 | 471 | 629 | 565 | 568 | 589 |
| Flat out: the primary's µs for a payment | 136 | 168 | 136 | 161 | 140 | 154 |
| Flat out: the worst standby behind, s | 0.2 | 0.2 | 0.2 | 0.1 | 0.2 | 0.2 |
| Quiet: rate | 20,000 | 20,000 | 20,000 | 19,993 | 20,002 | 20,001 |
| Quiet: p50, ms | 2.60 | 3.17 | 2.65 | 2.87 | 2.60 | 2.70 |
| Quiet: p99, ms | 5.85 | 7.87 | 6.09 | 7.13 | 5.97 | 6.46 |
| Quiet: p99.9, ms | 9.99 | 11.03 | 10.39 | 11.47 | 10.19 | 10.39 |
| Backup, s | 3.20 | 3.54 | 3.30 | 3.40 | 3.29 | 3.41 |
| In the backup: rate | 19,999 | 20,051 | 20,025 | 19,983 | 20,041 | 19,935 |
| In the backup: p50, ms | 2.65 | 3.50 | 2.70 | 3.04 | 2.65 | 2.87 |
| In the backup: p99, ms | 6.21 | 9.23 | 6.21 | 7.72 | 6.59 | 6.72 |
| In the backup: p99.9, ms | 8.87 | 15.75 | 15.75 | 10.81 | 21.20 | 9.99 |
| From the kill and thaw to a write, s | 0.03 | 0.06 | 0.04 | 0.05 | 0.03 | 0.04 |
| The median client's outage, with the freeze, s | 1.665 | 1.675 | 1.666 | 1.658 | 1.616 | 1.651 |
| The worst client's outage, with the freeze, s | 1.770 | 1.742 | 1.724 | 1.723 | 1.685 | 1.719 |
| Rejoin by rewind, s | 0.85 | 1.08 | 0.93 | 0.99 | 0.84 | 0.95 |
| In the rejoin: rate | 20,083 | 20,274 | 19,289 | 19,134 | 20,168 | 19,901 |
| In the rejoin: p50, ms | 2.81 | 3.57 | 3.29 | 3.50 | 2.70 | 3.17 |
| In the rejoin: p99, ms | 33.42 | 36.90 | 35.47 | 34.09 | 27.97 | 36.90 |
| In the rejoin: p99.9, ms | 39.95 | 42.39 | 39.16 | 39.95 | 35.47 | 46.80 |
| A standby behind at worst, s | 0.14 | 0.15 | 0.15 | 0.15 | 0.15 | 0.14 |
| The archive behind at worst, s | 0.08 | 0.20 | 0.08 | 0.16 | 0.09 | 0.15 |
| Comparing pages, s | 1.7 | 1.5 | 2.5 | 1.4 | 1.7 | 1.3 |
| Restore, s | 3.3 | 4.1 | 3.3 | 3.7 | 3.2 | 3.4 |
| A node's peak memory, GiB | 2.15 | 0.85 | 1.83 | 0.89 | 2.03 | 0.84 |

In every run the old primary came back by rewind, and `same_pages`, `invariants_hold`, `nothing_lost`, `divergence_gone` and `restore_whole` were all true.

### The failovers

The load is `ledger` on 100,000 accounts at 10,000 a second, from 32 clients of `pgbench`. A run loses the primary twice by a crash (`SIGKILL`) and twice by silence (`SIGSTOP`), and each cell has both figures.
The pause lasts from the signal to the first commit on the new primary. The old one starts after 2 s more of load, and has rejoined once it reads under one second behind.
That is polled with pauses of 50 ms, so these short rejoins are coarse.

| | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 |
|---|--:|--:|--:|--:|--:|--:|
| Crash: pause in writes, s | 0.045; 0.061 | 0.066; 0.067 | 0.042; 0.049 | 0.057; 0.066 | 0.049; 0.046 | 0.055; 0.065 |
| Crash: rejoin, s | 0.16; 0.16 | 0.17; 0.16 | 0.15; 0.15 | 0.17; 0.16 | 0.16; 0.16 | 0.15; 0.16 |
| Crash: rate before it | 9,891; 10,034 | 9,832; 10,079 | 9,822; 9,948 | 10,023; 10,138 | 10,129; 9,954 | 10,057; 9,860 |
| Crash: rate in the rejoin | 9,854; 9,475 | 10,196; 10,006 | 9,714; 10,056 | 10,561; 10,794 | 9,539; 10,046 | 9,789; 9,982 |
| Silence: pause in writes, s | 0.984; 0.984 | 1.026; 1.054 | 0.984; 0.985 | 1.063; 1.064 | 0.979; 0.986 | 1.034; 1.051 |
| Silence: rejoin, s | 0.17; 0.16 | 0.15; 0.16 | 0.15; 0.16 | 0.16; 0.21 | 0.15; 0.16 | 0.16; 0.16 |
| Silence: rate before it | 10,151; 9,957 | 9,963; 10,051 | 9,862; 10,023 | 10,015; 9,975 | 10,078; 10,114 | 10,046; 9,983 |
| Silence: rate in the rejoin | 10,119; 9,830 | 10,034; 9,931 | 9,829; 9,725 | 9,889; 10,161 | 9,511; 10,043 | 10,263; 10,228 |

In every run the books were right on every node, after both kinds of loss.

### Both together

| | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 |
|---|--:|--:|--:|--:|--:|--:|
| Wall time, s | 94.3 | 96.7 | 95.4 | 95.5 | 93.2 | 93.9 |
| Processor time of the whole machine, s | 763 | 825 | 774 | 813 | 725 | 794 |
| The virtual cores waited for the host, s | 5.52 | 40.02 | 5.95 | 4.99 | 22.15 | 0.98 |
