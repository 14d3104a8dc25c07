"""A block that a disk has lost must not pass for a torn write."""

import psycopg
import pytest
from stale_blocks import lose_a_block, read_order, start_again


def test_a_stale_block_is_refused_though_recovery_edits_its_page(new_shard):
    shard = new_shard().up(standbys=0, settings=["redo_time=2s"])
    conninfo = shard.conninfo()
    key = lose_a_block(shard)
    start_again(shard)
    with pytest.raises(psycopg.Error):
        read_order(conninfo, key)


def test_so_it_is_behind_an_edit_of_0_5_0(sample):
    old = sample("0.5.0", lose_a_block, settings=["redo_time=2s"])
    shard = old.install()
    start_again(shard)
    with pytest.raises(psycopg.Error):
        read_order(shard.conninfo(), old.noted)
    assert "damaged" in (shard.dir / "n1.log").read_text()
