# A second repository

## The problem

One bucket held all log and every backup, and the nodes' key could delete it. Moving to a new key or place left a span, as long as the first backup took, that neither repository restored.

## Options

Only the third was built. The others were ruled out by the requirements, so they have no numbers.

| Option | Why not, or why |
|---|---|
| Bucket replication | It keeps no order, so a manifest can arrive before its pieces. The key stays the same |
| One copier of all objects, first to second | The second gets nothing while the first is away. Its lag is the first's, plus a listing, a get and a put |
| An archiver for each, and a copier for backups | Chosen. Each repository has the proofs that one had, with its own pulses, claims and runs |
| Taking each backup twice | It reads every page twice on the nodes. It would give backups while the first is away, which the chosen design does not |

**Filling in.** An archiver could jump to the present after an outage, and leave the hole to a copier. But nothing restores past a hole, so that only hides the lag. It now goes on in
order, and reads from the other repository what its node has deleted. The price: a new second repository takes the whole retained log before it is current.

**Sparing what the other lacks.** A field in the pulse would end with the primary that knew it. A pin lasts, and expiry by hand sees it. It moves once for each backup, and only
the highest id counts, so a key that cannot delete can move it.

**Letting go of log.** The first plan was to announce the further of the two positions as archived. But a forced failover calls a repository an old copy if a node knows of
more, and the inspection would have called the difference lost. So each node lists the second by itself, and only while the first is late. No peer message carries it.

**Copying a backup** is not copying its bytes. The list of pieces holds their stored sizes, which change with the key and the compression, so it is written anew.

## Numbers

Three nodes and MinIO as the encrypted second, on one crowded machine, at 2,000 payments a second for 10 s. The runs alternate.

| | One repository | Two |
|---|---|---|
| The primary's processor time for a payment, µs | 362, 364, 537 | 353, 331, 452 |
| Median latency, ms | 0.95, 0.54, 0.97 | 1.04, 0.89, 1.41 |
| The second's lag: median, s | | 0.23, 0.37, 0.35 |
| Worst, s | | 0.48, 0.62, 0.60 |

The primary's cost is below the noise. Latency was higher in each pair; the standby that uploads is synchronous here, and shares the processors. The top rate and a far link were not measured.

## What went wrong

- The rota moves the duty when the delay grows. During a long fill it would have failed every standby and ended on the primary. For a fill it now counts the time since the last progress.
- The copier rested for ten minutes if it had met a backup in its first moments, before that had a position. One of twenty runs under load showed it.
- A forced failover read only the first repository, and gave up a commit that only the second had.
- Drawing a second repository changed every seed's course. One then showed a page as blank after a restore on demand. The node had punched a hole there, past the target, and a power cut had torn it.
  The check had read the files before replay's page was written. A clean stop did not help; it now takes a checkpoint first.

## Left open

Backups wait while the first is away. Only the running primary knows the second's tally. Scheduled verification and the search for losses cover only the first.
