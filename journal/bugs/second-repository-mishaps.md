# What the first repository's safeguards did not cover in the second

Each of these was shown on the real programs. Outages of either repository beside kills of the primary, expiry and kept
incrementals lost nothing in three runs, and neither did a rebuild from the second alone.

| What happened | Cause | Fix |
|---|---|---|
| A single node on an older disk led, without a payment that only the second held | The glance before an election read only the first | It reads both at once. The second can only show that the nodes are behind |
| It also led when a pulse proved that the repository had lost later log | That error passed for a repository that is away | The pulse's position counts as archived |
| With `second_repo` a link to the first, `second_backup_keep=1` removed backups that `backup_keep=0` kept | Only the settings' text was compared | The second refuses a place with the first's identity |
| A copy of the shard with its own `repo` became the successor in the original's second, which then restored the copy's rows | Only the first noticed that every node had moved | The second's pin names its first, and another needs `backup init --second` |
| `status` said "has every backup" of a new second that lacked some, so a move to a new key would lose them | Backups that outlive the log by `log_keep`, and kept ones of an abandoned history, were never due | Both are copied |
| It said so too after an old copy of the second was accepted | A round rested for ten minutes unless the source's names changed | The target's names count too, and only a round that finds nothing lacking rests that long |
| After a rollback while the second was away, expiry left it a gap | The pin's position was of the abandoned history, and past the new log | Expiry reads such a pin as the start of the last backup before it |

## Options that were not taken

- **A trial object** would tell one place from a copy of it. But it needs both repositories before the second may be written, and the
  identities are in memory already. So a second cannot be seeded by copying the first.
- **The first's test for moved nodes,** in the second. A copy's new, empty first settles that question at once, so it would not last.
  The pin does not catch a copy whose own first has the same URL, as a local mount may.
- **Lowering the pin in the rollback.** A forced failover would need the same, and a crash between the two steps would leave it high.

## Still open

Log that an old copy of the second lacks, with no backup missing, is found only by the next round, within ten minutes.
