"""Open bugs in which nodes that never heard of a change of members go on by themselves."""

import shutil

from known_issues import known_issue, shows_the_bug

from tests.cluster.test_members_left_behind import pay_with_a_newcomer_and_put_n1_back
from tests.cluster.test_older_etcd import leader_or_reason
from tests.shard.test_model import verify


@known_issue("without the repository, nothing shows a newcomer that etcd and a whole machine have forgotten")
def test_a_forgotten_newcomer_stops_an_election_while_the_repository_is_away(new_shard, run_dir):
    shard = pay_with_a_newcomer_and_put_n1_back(new_shard)
    shutil.rmtree(run_dir)
    shard.run("cluster", "start", "n1", check=False)
    leader = leader_or_reason(shard, "n1", "newer shard record", "gone back in time")
    with shows_the_bug():
        assert not leader


@known_issue("a removal that lands after etcd has gone back excuses an older disk")
def test_a_late_removal_loses_no_write_in_the_model(folder):
    output = verify(folder, "SYNC=2", "REMOVALS=1", "CANDIDATES=2", "ALL_HEAR_REMOVALS", model="rivals.pml")
    with shows_the_bug():
        assert "assertion violated" not in output
