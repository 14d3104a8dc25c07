# `recover-etcd` took a running, empty node for silent

**Found by** the outside check of the core.

**How it showed.** One machine lost its node's folder and etcd. The command said for ever that the node did not answer.

**Cause.** An empty folder learns its shard's id from etcd, and answers no peer until then.

**Fix.** The command hears such a node through its admin address. It counts as a lost disk in every check, so two need `--accept-data-loss`, but it stays a member.

**Test.** The first three of `test_recovery_with_lost_disks.py`.

**Cost.** That recovery must read the archive.

**Also tried.** A node that had not joined reported timeline 0 whatever it held. Its status now gives the folder's own.
