"""Open bugs in which nothing shows the nodes that another has saved writes without them."""

import pytest
from known_issues import known_issue, shows_the_bug

from tests.shard.test_model import verify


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
