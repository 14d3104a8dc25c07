# Either one back

**The problem.** The primary and a synchronous standby crashed together, and one was started again. Writes waited for the other, or for `failover --without`, though no machine had rebooted.
A restarted node may be on an older copy of its disk, and nothing on that disk can show otherwise.

| Option | Verdict |
|---|---|
| Correct the manual | Done first. It left an operator to act after two plain crashes |
| Trust a folder that was written in this boot | A volume can be put back while its machine runs |
| Wait for a third copy of each commit | It would cover power cuts too, but each commit would wait for a slower standby, and three nodes gain nothing |
| Mark the successor as trusted | Trust says that the log has all that the *member* ever acknowledged. The member may have run elsewhere in between |
| **The successor reports its predecessor's name and last flush, and the election compares those with the record and the log** | Chosen. It is one more case of `vouches_alone`, and no state has to be withdrawn when the log is cut |

It costs one store into mapped memory for each flush. In the simulator either node resumes writes, also if it crashes once more before the election.
After a reboot, or on an older folder, the election waits as before.

- The memory must be a tmpfs. On a disk the note could go back together with the log, so a `TIDELINE_RUN_DIR` there leaves nothing.
- Our first sketch let the successor's flushes write the same word. One that ran on an older folder would then have lowered it, and after a second crash that folder would have passed.
- The successor still counts as a suspect where etcd may have forgotten a change, but that was not enough. In a shard of four, the repository's notices clear two suspects, and a standby that only restarts gives none.
  In the simulator one ran on another machine, saved a payment, and came back to the first on an older disk while etcd went back: the election lost that payment. Such an election now needs etcd's own word, or the primary.
- The sketched nodes lose a write if the last flush is not noted, or if a living process bequeaths. In 200,000 schedules they lost none without the test of trust, or of the predecessor's name; a unit test holds the name.
