# A test's probe of etcd met half an answer

**Found by** the full CI, in which `test_a_replacement_that_starts_late_joins_the_sync_set` failed once with `IncompleteRead(0 bytes read, 125 more expected)`.

**Cause.** An empty member of etcd first puts a small server on its client port, to tell the others that it waits. That server answers the test's probe with a refusal of just 125 bytes. It stops when etcd is to take the port, and here it stopped between the header and the body. The probe took an `OSError` for "not yet", but Python's `http.client` raises its own kind of error for a cut answer.

**Fix.** The harness names once all the errors of an answer that did not come, `NO_HTTP_ANSWER`. The probes of etcd, MinIO, Prometheus and the metrics use it. No assertion changed, and the product is right as it is: any server may stop in the middle of an answer.

**Test.** A stand-in that sends the header and closes made the old probe raise that error, and the new one gives "no answer". Probing 48 real hand-overs from eight threads each never hit the window.

**Cost.** None.
