# An election took far members for silent ones

**Found by** the check of the last fixes to elections. The doubt about etcd's record had brought it in.

**It showed** with two of five nodes 40 ms away, when the primary died during 6 s without etcd. Nobody was elected, and `status` advised
removing nodes that ran.

**Cause.** A candidate stops asking 10 ms after it has the answers that it needs for the log. Whoever had not answered by then counted as
a member that might know a later record.

**Fix.** While such silence would matter, the candidate waits for all answers, up to its usual patience.

**Test.** `test_an_election_in_doubt_waits_for_far_members`.

**Cost.** Such an election takes up to one `failover_timeout` longer beside a frozen member.
