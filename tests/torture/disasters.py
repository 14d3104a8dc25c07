"""The commands that accept a loss.

The repository is never declared lost, and what goes with the nodes that are has been archived. So the
checker's rule stands as it is: no acknowledged write may be lost.
"""

import shutil
import signal
import time

from .driver import Driver
from .episodes import Episode
from .machines import ETCD
from .record import position
from .scene import Scene
from .shard import Stuck


def repeat(driver: Driver, *words: str) -> None:
    """Unlike `insist`, this starts no node."""
    deadline = time.monotonic() + driver.shard.patience
    while not (outcome := driver.shard.run(*words)):
        if time.monotonic() > deadline:
            raise Stuck(f"{words} keeps failing: {outcome.errors}")
        time.sleep(0.3)


def mend_disks(driver: Driver) -> None:
    for disk in driver.machines.disks.values():
        disk.mend()


def await_archive(driver: Driver) -> None:
    sample = driver.observer.until(lambda sample: sample["primary"], driver.shard.patience)
    goal = position(sample["saved_lsn"]) if sample else 0
    if not sample or not driver.observer.until(
        lambda later: position(later["archived_lsn"] or "0/0") >= goal, driver.shard.patience
    ):
        raise Stuck(f"the archive has not reached {goal:X}: {driver.observer.samples[-1]}")


def last_pair_is_given_up(driver: Driver, with_etcd: bool = False) -> None:
    """The others are far behind, and at first may be unable to read the archive."""
    scene, machines = Scene(driver), driver.machines
    mend_disks(driver)
    scene.thin_out(remaining=1)
    pair = scene.present()
    with driver.clients_at_rest():
        await_archive(driver)
        machines.kill(*scene.away)
        machines.kill(*pair, number=signal.SIGINT)
    for name in driver.names:
        machines.note("accepted loss", name, rebuilds=name)
    words = ["recover-etcd"] if with_etcd else ["failover", "--yes"]
    words += ["--accept-data-loss", *(word for name in pair for word in ("--without", name))]
    if with_etcd:
        machines.kill(ETCD)
        shutil.rmtree(machines.folder / ETCD)
        machines.start(ETCD)
    driver.break_repository(everywhere=True)
    for name in scene.away[:]:
        scene.come_back(name)
    done = driver.shard.run(*words, interrupt=(3, signal.SIGKILL))
    mend_disks(driver)
    if not done and not driver.observer.until(lambda sample: sample["primary"] not in (None, *pair), 3):
        repeat(driver, *words)
    for name in pair if with_etcd else []:
        machines.note("new node", name, damage=True, rebuilds=name)
        machines.disks[name].settle()
        repeat(driver, "node", "add", name)
        driver.shard.require("cluster", "stop", name)  # It was started without the shim and the relays.
        machines.note("new node", name, damage=True, rebuilds=name)
        machines.start(name)


def last_pair_and_etcd_are_given_up(driver: Driver) -> None:
    last_pair_is_given_up(driver, with_etcd=True)


def rollback_to_the_archives_end(driver: Driver) -> None:
    """Under load, and however the nodes stopped, it must refuse or give up nothing."""
    machines, rng = driver.machines, driver.rng
    driver.disarm()
    primary, name = driver.primary(), rng.choice(driver.names)
    if rng.random() < 0.3:
        driver.break_repository(everywhere=True)
        driver.sleep(0.2, 1)
    machines.kill(*driver.others(primary), number=signal.SIGINT)
    if primary != name and rng.random() < 0.2:
        driver.pause(primary)
    else:
        machines.kill(primary, number=rng.choice([signal.SIGINT] * 3 + [signal.SIGKILL]))
    mend_disks(driver)
    machines.disks[name].settle()
    former = machines.copy_disk(name)
    machines.replace_disk(name, None)
    with driver.reading_backups:
        restored = driver.shard.run("restore", "--into", machines.disks[name].data)
    if restored and driver.shard.run("rollback", name, "--yes"):
        shutil.rmtree(former)
        for each in driver.names:
            machines.note("rollback", each, damage=True, rebuilds=each)
    else:
        machines.replace_disk(name, former)


WEIGHTS: dict[Episode, int] = {
    last_pair_is_given_up: 1,
    last_pair_and_etcd_are_given_up: 1,
    rollback_to_the_archives_end: 2,
}
