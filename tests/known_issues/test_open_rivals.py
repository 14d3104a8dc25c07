"""Open bugs in which nothing shows the nodes that another has saved writes without them."""

import shutil

import pytest
from known_issues import known_issue, shows_the_bug

from tests.cluster.test_members_left_behind import pay_with_a_newcomer_and_put_n1_back
from tests.cluster.test_older_etcd import leader_or_reason
from tests.shard.test_model import verify


@known_issue("a replaced node that runs on helps to elect, if etcd and a machine forget its successor")
def test_a_forgotten_newcomer_stops_an_election_though_the_node_that_it_replaced_runs(new_shard, run_dir):
    shard = pay_with_a_newcomer_and_put_n1_back(new_shard)
    shutil.rmtree(run_dir)
    shard.run("cluster", "start", "n1", check=False)
    leader = leader_or_reason(shard, "n1", "newer shard record", "gone back in time")
    with shows_the_bug():
        assert not leader


@known_issue("a machine that is cloned or put back with its memory passes for the original")
@pytest.mark.parametrize(
    ("model", "world"),
    [("failover.pml", "TWIN OMIT_RECORDING_INCARNATIONS"), ("rivals.pml", "SYNC=2 WITH_MEMORY")],
    ids=["a node, with its incarnation", "etcd"],
)
def test_a_copy_with_its_memory_loses_no_write_in_the_model(folder, model, world):
    output = verify(folder, *world.split(), model=model)
    with shows_the_bug():
        assert "assertion violated" not in output
