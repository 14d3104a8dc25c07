# Shutting a removed node out

## The problem

A removed node's files opened the shard's own etcd, its peers and its admin ports for ten years. Only replacing the authority and every shared secret ended that, and the peer secret needs a restart of all nodes at once.

## The options

| Option | Verdict |
|---|---|
| etcd's users follow the members, by the names in their certificates | Rejected. etcd ignores a certificate's name behind its JSON gateway, which is how nodes call it. Its peer port knows no users at all |
| Accept only the names in the record | Rejected. A node with an old record would refuse the newcomer that could tell it so |
| A secret for each pair of nodes | Rejected. Every `node add` would have to reach every machine's files |
| **A list of revoked serial numbers** | Chosen. etcd has `--client-crl-file` and `--peer-crl-file`, reads that file at each handshake, and does not check its signature. So each node can write it from the record |

Only the operator's folder knows which certificates exist, and a renewal changes the serial number but not the key. So it notes each one that it overwrites. 0.6.0 did not, which leaves a gap for its renewals.

Peers and admin ports never asked for a certificate, so a removed node could simply show none. Now they ask once any is revoked. Until then nothing changes, which also covers an upgrade.

A removed node may still be a member of etcd, which needs it while another is dead. It keeps its certificate until it loses that place.

## The loss that stays

A node that was [removed in silence](a-forgotten-newcomer.md#why-a-removed-node-must-stay-off) can help to elect after etcd goes back. Revocation first looked as if it could only narrow that, but by itself it widens it:
such a node used to be harmless once it had read etcd, and now it cannot. So a node that etcd refuses asks the admin ports. If one says that it is revoked, it notes that beside its folder, ends, and does not start again.

A machine keeps its list outside etcd and outside its data folder, so a revoked node stays out when either is put back. Where the certificate was revoked, the loss now also needs whole machines to go back to before the revocation, and the node to have heard nothing meanwhile.
Then every disk that takes part is that of a shard which never changed its members, and no rule can tell the two apart.
