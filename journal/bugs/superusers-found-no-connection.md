# With few descriptors, superusers found no connection

**Found by** the outside check of space and history, on 0.3.0.

**Cause.** Half the limit on open files capped connections before anyone's role was known, and ordinary sessions could take them all.

**Fix.** That half now caps sessions as `max_connections` does, and the superusers' three come on top. The refusal names the limit that is in force.

**Test.** `ServerTest.KeepsRoomForSuperusersWhenDescriptorsAreFew`.

**Cost.** Up to three descriptors more.
