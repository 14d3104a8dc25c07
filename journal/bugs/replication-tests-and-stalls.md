# Tests of replication failed when the machine stalled

**Found by** running each C++ test with its process or some threads held up. The product was not at fault.

| Test | Cause | Change |
|---|---|---|
| `Relay.AThirdStandbyIsFedByAnother` | A feeder that was silent for half a second lost its job, and log that came before the first route was fetched from any helper | The fixture's limits are minutes. It writes until one whole round comes from the feeder |
| `Relay.ThePrimaryStandsInForASilentFeeder` | The feeder was passed over before it had heard the question | It writes until it was asked |
| Three of `Stream`, one of `Relay`, three of `Mesh` | By reading: limits of two or three seconds, and shares that follow speed | Longer limits; further rounds |
| `InEtcd` | Inferred: its two ports could be one, and etcd fails a write whose sync takes five seconds | Both are held at once; no syncs |
| `test_a_rollback_needs_every_member_stopped...` | A standby joins the sync set a moment before it serves | It waits for that |
