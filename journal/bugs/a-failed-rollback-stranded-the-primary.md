# A failed rollback left a primary that could not write to etcd without clients

**Found by** the outside check of the core.

**How it showed.** The command said that the shard was not rolled back. The primary then let no client in while its link to etcd was cut, or while etcd was full.

**Cause.** Before it resumed, the primary always had to swap the record, so that no stop could be stored later. It did so even if it had never sent one.

**Fix.** It keeps track of what it has sent. After no swap it resumes at once. After refused ones a read is enough, since etcd may have stored one of them but cannot do so later.

**Test.** `test_writes_resume_if_the_primary_could_not_tell_etcd_of_the_rollback`.

**Cost.** None. A swap that got no answer still makes the primary wait for etcd, since the rollback may have been decided.
