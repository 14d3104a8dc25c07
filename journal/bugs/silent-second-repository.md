# Commands that give up history passed over the second repository

While the first repository is away, the second may be the only archive of saved log. Three paths lost such log, although `--accept-data-loss` promises to keep all that is archived.

| Path | Cause | Fix |
|---|---|---|
| A forced failover | It went on with a logged warning if the second did not answer in 5 s | It refuses, as for the first, unless `--without-second-repository` declares it lost |
| `recover-etcd --without` | It read only the first | It reads both |
| The election after that | A second repository is ignored if it is on a timeline before the last accepted loss. The new record already named that loss, which was yet to happen | A loss counts once its timeline is recorded |

The first two were found by reading. We thought that the second fix was whole, but its test still lost the payment, and that showed the third.

We did not let `--without-repository` stand for both: with only the second gone, it would give up the first one's log.

The tests are in `tests/cluster/test_second_repository.py`.
