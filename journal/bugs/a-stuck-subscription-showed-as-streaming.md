# A stuck subscription showed as streaming

The outside check of streams found it. A subscription that failed at one commit again and again showed no problem in 104 of 131 looks, so its alert could not fire.

Each start cleared the error after a second without changes, and the publisher took longer to reach that commit.

The error now stays until the stored position has passed the commit. Where the publisher failed, the commit is not known, so the end of its log at the next start counts. The cost: after such an error, it shows until the backlog is applied.

The test is `test_an_error_stays_until_its_commit_has_passed` in `tests/cluster/test_subscription_gaps.py`.
