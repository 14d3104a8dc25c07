"""Open bugs of `recover-etcd`."""

from known_issues import known_issue, shows_the_bug

from tests.cluster.test_last_writes import PAID
from tests.cluster.test_recovery_after_changes_of_members import (
    remove_and_put_the_primary_back,
    start_the_pair,
)


@known_issue("if no node is left out, a repository that is away counts as knowing of no change of members")
def test_a_recovery_without_the_repository_passes_over_no_removal(new_shard, run_dir):
    shard, paid = remove_and_put_the_primary_back(new_shard, run_dir)
    (shard.dir / "repo").rename(shard.dir / "away")
    start_the_pair(shard)
    if shard.heard("recover-etcd").returncode == 0:
        kept = shard.sql(PAID, node=shard.primary())
        with shows_the_bug():
            assert kept == paid
