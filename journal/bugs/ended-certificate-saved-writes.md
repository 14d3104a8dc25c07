# A standby whose certificate had ended stayed synchronous

**Found by** an outside check of 0.3.0, once; then repeated with a certificate of eight seconds and a switchover.

**How it showed.** The standby followed the new primary and stayed in the sync set, though no node or command could call it, and etcd refused it.

**Cause.** A standby opens its stream, and only the called side shows a certificate. The caller proves itself by `peer_secret`.

**Fix.** A node whose own certificate has ended calls no peer, and logs why. A stream that is open runs on until it breaks. This guards against neglect: only another `peer_secret` shuts a hostile node out.

**Test.** `PeersUnderTls.ANodeWhoseCertificateHasEndedCallsNobodyUntilItIsRenewed`.

**Cost.** If the certificates of all standbys have ended, writes stop at their next reconnection, as the manual says.
