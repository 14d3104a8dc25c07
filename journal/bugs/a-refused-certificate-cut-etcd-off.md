# A refused certificate still cut etcd off

**Found by** the outside check of the operator's tools.

**How it showed.** A wrong certificate was rolled out. Each node logged "the old credentials stay", yet lost etcd, so nothing took over when the primary died.
A certificate without `clientAuth` did the same, and the reload called that a success.

**Cause.** The node gave curl the files' paths, so each new connection to etcd read them. The reload checked only the certificate's use by a server.
The shard's own etcd had the same fault, since it reads its certificate at each handshake.

**Fix.** The node keeps the accepted texts in memory. A reload also checks the certificate for etcd: its use, its dates and its key.
`serve-etcd` gives etcd a copy, `data.etcd-identity`, which the node replaces once it has accepted new files.

**Test.** `tests/cluster/test_changing_credentials.py`.

**Cost.** A second copy of the node's key lies beside its data folder. A process that starts anew still takes the files as they are.

**Later.** The outside check of the operator's tools showed that a member of etcd which 0.5.0 had started keeps the old behaviour. The steps of the upgrade never restarted it, and now they do.
