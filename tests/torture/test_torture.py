"""Short forms of the torture run and of the three failures at scale."""

import pytest

from . import episodes, predicaments, scale
from .trial import Plan, conclude, local_trial, torture

STORIES = {
    "rewinds": [
        episodes.interrupted_rewind,
        episodes.failover_inside_rewind,
        episodes.crash_at_a_fault_point,
    ],
    "disks": [episodes.whole_shard_crash, episodes.full_disks, episodes.lost_disk, episodes.damaged_disk],
    "damage": [
        episodes.forgetful_disk,
        episodes.lost_control_file,
        episodes.forgetful_disk,
        episodes.older_control_file,
    ],
    "storms": [episodes.storm, episodes.switchovers, episodes.long_absence],
    "trouble": [
        predicaments.stray_node,
        predicaments.last_pair_breaks,
        predicaments.repair_of_the_last_standby,
        predicaments.rebuilt_node_leads,
    ],
}


@pytest.fixture
def plan(folder):
    return Plan(folder / "trial", seed=1, patience=120, background_rate=100)


def passed(verdict):
    assert not verdict.violations, str(verdict)
    assert all(verdict.counts[what] for what in ("writes acknowledged", "reads", "restores", "comparisons"))
    return verdict.counts


@pytest.mark.parametrize("story", STORIES)
def test_promises_hold_under_faults(plan, story):
    plan.episodes = STORIES[story]
    assert passed(torture(plan))["changes of primary"]


def test_a_query_that_never_returns_is_reported_as_stuck_with_evidence(plan):
    with local_trial(plan) as (trial, driver), trial.on_primary() as connection:
        driver.pause(*driver.names)
        trial.observer.until(lambda sample: not sample["primary"], plan.patience)
        trial.steps.begin("a query", 1)
        connection.execute("SELECT 1")
    assert any(rule == "stuck" and "a query has" in why for rule, why in conclude(plan.folder).violations)
    assert 'connection.execute("SELECT 1")' in (plan.folder / "stall.txt").read_text()


def test_backup_beside_a_slow_checkpoint(plan):
    plan.seconds, plan.background_rate = 8, 2000
    assert passed(scale.slow_checkpoint(plan))["backups complete"] == 2


def test_rewind_among_orphans(plan):
    counts = passed(scale.orphans(plan, rewinds=2))
    assert counts["rejoins by rewind that copied pages"] >= 2
    assert counts["orphans: file operations"]


def test_more_dirty_pages_than_cache_or_disk_can_take(plan):
    passed(scale.dirty_pages(plan, pages=10_000))
