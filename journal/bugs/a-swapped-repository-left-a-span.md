# A swapped repository left a span that nothing restored

An operator gave every node a new `repo` and key, ran `backup init`, and took a backup. The old repository ended at the restart, and the new one
began at that backup's end mark. For a large shard that is an hour in which a mistake cannot be undone. `backup init` only printed a note.

| Option | Verdict |
|---|---|
| Go on archiving to the old place until the backup ends | The old key and credentials have left the settings, so nodes would have to keep secrets in their data folders |
| Copy the old backups into the new place | Needs the old key too. It is what a second repository already does |
| Demand a flag for every empty place | Guesses nothing, but breaks the steps for a lost repository in 0.4.0's manual |
| **Refuse while the old one may be there** | Chosen |

Each node notes where it last found the repository, and `backup init` looks there before it begins an empty one. Only a plain "no such object" lets it go on.
A wrong key, a silent server or another S3 endpoint all refuse, and `--without-repository` overrides that. Nodes keep their log while they cannot archive,
so setting `repo` back leaves no span.

It does not refuse beside a second repository that exists, on a copy of a shard, or after `failover` or `recover-etcd` was told that the repository is lost.

What is left: an unmounted folder passes for a lost one, and a node that gets its new `repo` in the very restart that upgrades it from 0.4.0 has no note.
