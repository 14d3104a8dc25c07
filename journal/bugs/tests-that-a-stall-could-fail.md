# Tests that a stall could fail

**Found by** a reading of the tests for steps that assume a state without waiting for it.
To show a race, the disk or all processes were frozen for 1.5 s, etcd was started late, or a scratch build delayed a node's start.

| Race | Evidence | Change |
|---|---|---|
| `cluster start etcd` returns before etcd listens, and a refused connection fails a command at once | Shown in more than ten tests, with etcd 1.5 to 2 s late. Only read in `start_the_pair` and three tests of rollbacks and stuck roles | They call `await_etcd` |
| A node shows `catching_up` before it has opened its log and answers its peers | Shown, with the log up to 2.5 s late | `await_state` waits for the log |
| A resync or a forced failover was asked for before the node listened | Shown in three tests | They wait for the node |
| Two tests took etcd and n3 away while n3 might be the whole sync set | That state was shown in 3 of 24 starts. The failure was only read | They wait for both synchronous standbys |
| `DISABLE` returns before the stream ends, which may leave an error on show | Only read. The delays did not show it | `follow_and_pause` waits for the end |
| The witness's spoiler for "node went back" needed an earlier read of its node among the last 100 | Only read | It is sent after the last read |
| A stall of over a second fails a switchover | Shown in 4 of 12 switchovers, and in `test_the_original_elects_after_a_copy_*`. Only read in `test_one_old_file_expires_nothing` | Those two have a failover timeout of 30 s |

The second race also hid [a bug of the product](recovery-counted-an-unopened-log-as-empty.md).

**Runs.** Fifteen of the changed tests passed twenty times each, and the witness seven times. Most others passed five times, and some only once.

**Tried and put back.** [The second reading](../changed-tests-0.6.0.md#tests-that-a-stall-could-fail) refused two changes.

- The harness made a shard anew, or switched over, if it had not begun under n1. That was a second try, and hid a needless failover.
- Three fault tests got the timeout of 30 s too, which changed their timing.

**What is left.**

- Until [0.7.0](../ci-time.md#chance-failures), n1 had only a head start of half the failover timeout in the first election, and many tests assume that it wins. With the disk frozen for 1.5 s at the start, 6 of 24 shards had another primary or a second timeline.
- A switchover under the default timeout fails if a stall begins within it. Many of the tests that do so are fault tests.
- etcd answered no read while the disk was frozen for 3.5 s. A stall of over 2 s can fail any command that needs it.
- `status` gives a node 2 s, and then calls it down and omits its fields.
- Only read: `place_of` in `test_mending.py` asks a standby that may lack the table, and the audit's `Faults.inflict` may find no primary.

**Cost.** None to the product.
