"""Checks with spin that a subscriber never goes on over a log that it has not followed."""

import pytest

from tests.shard.test_model import holds, verify


@pytest.mark.parametrize("world", ["", "STORED_NUMBER", "STORED_NOTHING"])
def test_a_subscriber_has_only_what_its_publisher_has(folder, world):
    assert holds(verify(folder, *world.split(), model="slots.pml"))


@pytest.mark.parametrize(
    "world",
    [
        "OMIT_IDS",
        "OMIT_WAITING_FOR_THE_GRANT",
        "STORED_NUMBER OMIT_ASKING_FOR_LOSSES",
        "STORED_NOTHING OMIT_ASKING_FOR_LOSSES",
    ],
)
def test_leaving_out_a_rule_lets_them_differ(folder, world):
    assert "assertion violated" in verify(folder, *world.split(), model="slots.pml")
