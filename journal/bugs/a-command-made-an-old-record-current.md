# `pause` or `node bar` made an old record look current

**Found by** the tester of the core. An older disk had taken the shard's own etcd back, and the election rightly waited. After `pause` and `resume` it went on, without 100 acknowledged payments.

**Cause.** Notices, and what a returning node remembers, are compared with the record's generation, and every swap raised that alike.

**Fix.** Generations come in eras of a million. Only a claim, a change of the sync set, a new member, a recovery or a rollback begins one, each after its own check of the record. A notice is open for its whole era.

**Test.** `test_commands_do_not_make_an_old_record_look_current`, `Losses.OnlyAChangeOfRolesClosesANotice`.

**Not chosen.** A check in each command, which would refuse `pause` while an election waits, and would not bind the tool of 0.3.0.

**Cost.** Large numbers in one message. No format changes.
