# Samples in place of old programs

## The problem

CI built 0.2.1, 0.4.0 and 0.5.0 for every run, which was estimated at 120 core-minutes. About 40 tests needed those programs only
to make data. Once upgrades start from 0.6.0, nothing else needs them.

## Options

| Option | Verdict |
|---|---|
| Keep the programs in a cache | A cold run still pays, and the list grows with each release |
| Add each case to the one rich shard of a release, in `tests/stored` | Those take 0.5 to 6 MB each. Many cases also exclude each other, such as two indexes of one name or a node that is unusable |
| One small archive for each test, with its recipe beside the assertions | Chosen. Most take about 10 KB, and all of them 2.4 MB. A reader still sees how the data came about |

## Starting a sample

The older archives start by `recover-etcd`. That would have changed what several tests show, because today's program leads once
before the test begins. A rollback over the pulses of 0.5.0 would then have met today's pulses. So a sample also holds etcd's record,
which is put into an empty etcd with new ports. A test can then run any command first, as it could beside the old program.

Unpacking gives every file the present time. A node of 0.5.0 left only a file's time to tell whether the machine has booted since,
so a test's result would otherwise have depended on when the machine was started.

Two tests of etcd's folder needed no sample: they move the folder to where 0.5.0 put it.

## What went wrong

- Expiry wrote each cut twice, once in the form of 0.5.0. One C++ test played an earlier release by deleting the newer form, and so
  failed when the twin went. It now writes the old form itself.
- Refusing old peers in the handshake was not enough. With one node upgraded straight from 0.5.0, the others looked dead to it, and
  `node remove` advised a failover that accepts a loss, while the old primary was saving writes. Commands now see an old node's
  version, and refuse.
