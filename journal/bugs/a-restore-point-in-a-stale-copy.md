# `restore-point` succeeded for a point that only a stale copy had

**Found by** the fixer of the tally, on a lead from the tester of the operator's tools. A copy under a second old took the repository's place, and `restore-point` exited with 0.
With the true one back, `restore --to-name` failed until an inspection had put the log back.

**Cause.** The command waited for the archiver alone, and [a standby may still write to such a copy](log-went-into-a-stale-copy.md).

**Fix.** It also waits until the second look is done with that log. The [limits](a-fresh-copy-of-the-repository.md) of that look apply.

**Test.** `FreshCopy.ThatIsStaleConfirmsNoLog` covers the wait. The command itself was checked by a script only.

**Cost.** The command takes up to a quarter of a second and one look longer. It may time out while the primary finds a stale copy or a new gap.

## It also succeeded when the look failed

**Found by** reading that fix. Only a look that found the place stale held the command up. After any other failure, such as an unmount, the nodes kept the log, but the point counted as archived.
A standby may have stored it in a copy, or a copy without it may come back.

**Fix.** The command waits for the same position that lets log go.

**Test.** `FreshCopy.ThatFollowsAnOutageFindsTheLastLogKept` expected the wait to succeed, and now expects it not to. It failed before.

**Cost.** If only the primary cannot reach the repository, the command waits until a standby has archived more log, two seconds into that outage or later. On an idle shard the first try can time out.
