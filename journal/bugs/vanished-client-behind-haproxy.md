# Behind the example HAProxy file, a vanished client kept its locks

**Found by** the outside check of clients, on 0.3.0.

**Cause.** The node sees only HAProxy, which answers its probes. The file did not probe clients, and gave them an hour.

**Fix.** The file probes an idle client after 30 s and gives it up at 60 s. `tcp-ut` does the same where an answer goes unacknowledged.

**Test.** `test_haproxy_probes_its_clients`. The check's script, which drops the client's packets, now gets its row.

**Cost.** None. Copies of the file need the same lines.
