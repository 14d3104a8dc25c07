# Two empty members of etcd waited for each other

**Found by** the tester of the fixes to roles, in [the rule for empty members](lost-disk-took-etcd-back.md).

**Cause.** The member named by `etcd_newcomer` neither founded nor said that it waited, and that setting stays for good.

**Fix.** `serve-etcd` treats it like any other, and joins or founds by what the others answer. An etcd that is founded in error has no record, so nobody leads from it.

**Test.** `test_an_empty_etcd_starts_without_one_machine_although_another_was_a_newcomer`.
