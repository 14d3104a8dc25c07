# The repository: what stays open, and leads that came to nothing

| Open | Why |
|---|---|
| `status` may call a range restorable for four hours after an old object is lost | A store does not tell of a loss, so only a listing finds it, and a week at peak takes 30,000. Until an object is listed again, every answer of the store is the same whether it is there or lost, so any budget leaves a delay. Showing only what has been listed would not help: it can be lost a moment later. A restore lists all that it needs before it writes |
| `--to-time` is refused before the first commit that 0.3.0's expiry has left | That expiry removed every time that the primary had logged before the backup, and its steps of the clock. The same objects are left whether those commits came before the target or after it. The backup's own time is what once gave wrong restores, and a local store shares that clock |
| 0.2.1 restores a newer backup into an unusable node | 0.2.1 and 0.3.0 read manifests, plans and pieces with the same code. So whatever makes one refuse shuts the other out, and a mixed shard needs it, as does going back to 0.3.0 by a restore. Their log records, histories and objects' names were compared too, and 0.2.1 refuses none that 0.3.0 takes. Storing free pages again would bring deleted rows back into backups |
| `backup create` fails after 30 s if the repository is away when it begins | A run that cannot connect ends at once, so that the command can try another node, and the command gives all its tries 30 s. It cannot tell an outage from a wrong address or a stale mount, which would then take ten minutes to report. The failure is plain and loses nothing. That was [fixed later](backups-that-failed-needlessly.md): `test_a_backup_waits_for_a_repository_that_is_away_at_its_start` |

| Lead | Outcome |
|---|---|
| A restore with read-only access or a lapsed lease, beside expiry | It can fail, but not go wrong: it checks each piece and chunk against its plan, and leaves a folder that cannot serve. `Proof.ARestoreFailsIfItsBackupGoesMeanwhile`, `Restore.FailsIfTheLogVanishesAfterThePlan`. Who cannot write cannot tell expiry of itself |
| An archiver dies before its first chunk in a new repository | Tried on three nodes after `backup init`, with crashes after the stream's history and before its first chunk, and with a next archiver whose log began later. That leaves an empty stream, before any backup's start. `status` had no problem, and verification and a restore were right |
| A removal counts as done while the disk is not mounted | Was real. The folder's identity is now checked between two removals: `Remount.DoesNotPassForARemoval` |
| A stray single node that archives makes a forced failover cut the real node's writes | Tried. A copy that lacks archived log does not lead. One that lacks only unarchived log does, after the real node's crash, and cannot be told from that node on an older disk. Both have then acknowledged writes, so one history must go. The real node waits for `--accept-data-loss`, keeps the archived one, and `discarded` lists its own |
| Multipart uploads | By reading: the completion carries each part's checksum, is conditional, and counts only with S3's own result, so an error under status 200 does not. A repeat after a lost answer gives `NoSuchUpload`, which counts as an outage. `AnyStore.*` runs them against MinIO |
| `restore --reuse` with a damaged object past its target | Was real, and is fixed: [reuse-missed-damaged-log.md](reuse-missed-damaged-log.md) |
| A hung repository holds the sync keeper for 16 s | Real, by reading, and only for a primary that was starved of standbys and cut off from etcd. The archive is then its only witness against an etcd that went back, so the wait stays |
