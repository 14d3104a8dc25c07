# Expiry's mark hid whole backups in a copy of the repository

**How it showed.** A second bucket was sent every upload and no deletion, as S3's replication does by default. After an expiry on the first, the copy
held every object of the old backup, but neither listed nor restored it. `backup verify` passed there without looking at it.

**Cause.** Expiry said "this is gone" by adding objects: `expired` in the backup's folder, and `log/<position>`. Additions reach such a copy.

| Option | Verdict |
|---|---|
| A flag that makes readers ignore the mark | The operator must know of it, on the worst day |
| Ignore the mark whenever all pieces are there | A reader and expiry could then miss each other, and each listing would have to list every piece |
| Let a removal end the backup | Chosen. A full repository already worked so, with the plan |

**Fix.** Expiry writes the mark, removes the plan, and then looks for readers. A backup is gone only with the mark and without its plan. The mark stays because 0.4.0 goes by it, and because it tells
a plan that was taken from one that was lost. Verification excuses a gap before `log/<position>` only if no listed backup needs that log.

**Siblings.** Of the other things that are ended by a removal, a rival's pulse made restores ask for `--timeline` for ever. They now pass over the pulses that the last claim dismissed. A conflict named by an
*earlier* timeline of the claimed history still asks for it, since that primary may run. Old leases and findings do no harm: a restore reads a named object again.

**Cost.** One request for each expired backup. A backup whose removal 0.4.0 left unfinished lists as broken until the next expiry.

**Tests.** `AppendOnlyCopy.*`.
