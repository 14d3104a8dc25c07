"""Open bugs in which nodes that never heard of a change of members go on by themselves."""

from known_issues import known_issue, shows_the_bug

from tests.cluster.test_members_left_behind import pay_with_a_newcomer_and_put_n1_back
from tests.cluster.test_older_etcd import leader_or_reason


@known_issue("without the repository, nothing shows a new member that etcd and an older disk have forgotten")
def test_a_forgotten_newcomer_stops_an_election_while_the_repository_is_away(new_shard):
    shard = pay_with_a_newcomer_and_put_n1_back(new_shard)
    shard.run("cluster", "start", "n1", check=False)
    leader = leader_or_reason(shard, "n1", "newer shard record", "gone back in time")
    with shows_the_bug():
        assert not leader
