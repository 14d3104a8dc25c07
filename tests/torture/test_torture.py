"""Short forms of the torture run and of the three failures at scale."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually

from . import episodes, ledger, predicaments, scale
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


def test_the_ledger_is_made_though_a_stall_replaces_the_primary(plan, monkeypatch):
    with local_trial(plan) as (trial, driver), ThreadPoolExecutor() as pool:
        monkeypatch.setattr(ledger, "SETUP", [ledger.REMOVAL, *ledger.SETUP, "SELECT pg_advisory_lock(1)"])
        old = trial.await_whole()["primary"]
        with trial.on_primary() as obstacle:
            obstacle.execute("SELECT pg_advisory_lock(1)")
            making = pool.submit(trial.create_ledger)
            waiting = "SELECT 1 FROM pg_locks WHERE NOT granted"
            with contextlib.suppress(psycopg.OperationalError):  # The machine has stalled by itself.
                eventually("the tables are made", lambda: obstacle.execute(waiting).fetchall())
                driver.pause(old)
                trial.observer.until(lambda sample: sample["primary"] not in (None, old), plan.patience)
        driver.machines.heal(deliver_late=True)
        making.result()
    verdict = conclude(plan.folder)
    assert not verdict.violations and verdict.counts["ledgers begun again"], str(verdict)


def test_an_exception_names_the_crash_behind_it(plan):
    with pytest.raises(RuntimeError) as caught, local_trial(plan) as (_, driver):
        driver.machines.kill("n2", number=signal.SIGSEGV)
        raise RuntimeError
    assert caught.value.__notes__[0].startswith("n2: level=error event=crash")


def test_backup_beside_a_slow_checkpoint(plan):
    plan.seconds, plan.background_rate = 8, 2000
    assert passed(scale.slow_checkpoint(plan))["backups complete"] == 2


def test_rewind_among_orphans(plan):
    counts = passed(scale.orphans(plan, rewinds=2))
    assert counts["rejoins by rewind that copied pages"] >= 2
    assert counts["orphans: file operations"]


def test_more_dirty_pages_than_cache_or_disk_can_take(plan):
    passed(scale.dirty_pages(plan, pages=10_000))
