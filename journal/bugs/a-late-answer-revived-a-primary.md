# A late acknowledgement revived a deposed primary

**Found by** the outside check of members and roles. A primary stalled, and the other two elected and saved 20 payments. One of them came back on an older disk, which took etcd back.
An acknowledgement from before the election reached the primary 2.4 s after it woke. It seated the older node, and took writes without the payments.

**Cause.** Whatever a primary heard more than two seconds after a gap counted as fresh, and let it skip the check of the record.

**Fix.** [A rule without a clock](../keeping-rivals-apart.md). A primary asks anew before and after each change, and only answers to those questions count.

**Siblings**, found by reading. A claim, or a retracted notice, closed a rival's notice. An election judged the answers to its probe, but took its log from those to its fence.
Writes on a timeline that etcd showed as merely claimed were passed over, and a follower cut them away. Two timelines of one number were ranked by their random ids.

**Tests.** `test_a_late_acknowledgement_does_not_show_that_a_primary_still_leads`, `Rivals.*`, and the model with `LATE_ANSWER`.

**Cost.** See the rule.
