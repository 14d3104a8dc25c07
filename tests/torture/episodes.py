"""Stories of failure. Each starts on a whole shard, and loses at most one disk."""

import os
import shutil
import signal
import time
from collections.abc import Callable

from .driver import Driver
from .litter import littering
from .machines import ETCD
from .shard import Stuck, fault_points

PAGE = 8192
NEEDS_NO_REPAIR = (
    "control",
    "control.twin",
    "position-seals.1",
    "position-summaries.1",
    "position-twins.1",
    "members-need",
    "shard.json",
    "position-changes.*",
)
MAY_NEED_REPAIR = ("positions.1", "pages/*.pages", "log/*[0-9a-f].log", "patches/*.patches")


def diverge(driver: Driver) -> str:
    """Lets the primary run ahead alone, and waits for its successor. Gives the old primary."""
    rng, machines, old = driver.rng, driver.machines, driver.primary()
    standbys, connection = driver.others(old), driver.prepare_write(old)
    if frozen := rng.random() < 0.3:
        driver.pause(*standbys)
    else:
        driver.cut([old], standbys, both_ways=rng.random() < 0.7)
    driver.write(connection, bulk=True, seconds=4, repads=True)
    driver.sleep(0.4, 1.2)
    rng.choice([driver.crash, driver.crash, driver.pause, lambda _: None])(old)
    if frozen:
        driver.cut([old], standbys, both_ways=True)
        machines.send(signal.SIGCONT, *standbys)
    if (new := driver.await_new_primary(old)) and rng.random() < 0.4:
        driver.write(driver.prepare_write(new), bulk=True)
    driver.sleep(0, 0.7)
    return old


def bring_back(driver: Driver, name: str, fault_points: str = "") -> None:
    if fault_points and driver.machines.lives(name):
        driver.crash(name)
    driver.machines.links.heal(deliver_late=driver.rng.random() < 0.2)
    driver.machines.send(signal.SIGCONT, name)
    driver.machines.start(name, fault_points)


def litter(driver: Driver, name: str) -> None:
    driver.machines.note("litter", name)
    driver.cleanups.enter_context(littering(driver.machines.disks[name].data, driver.rng.getrandbits(32), 2))


def slow_rewind(driver: Driver) -> str:
    """Returns in mid-rewind, if there are pages to copy."""
    old = diverge(driver)
    driver.machines.disks[old]["bytes_per_second"] = 15_000_000
    bring_back(driver, old)
    driver.observer.until(lambda sample: sample["nodes"][old]["state"] in ("rewinding", "standby"), 3)
    driver.sleep(0, 0.5)
    return old


def plain_rewind(driver: Driver) -> None:
    diverge(driver)


def littered_rewind(driver: Driver) -> None:
    litter(driver, driver.primary())
    diverge(driver)


def rewind_by_hand(driver: Driver) -> None:
    old = diverge(driver)
    driver.crash(old)
    driver.machines.disks[old].settle()  # The command writes without the shim.
    for _ in range(2):
        driver.shard.run("rewind", old, interrupt=(driver.rng.choice([0.03, 0.06, 0.1, 10]), signal.SIGKILL))


def interrupted_rewind(driver: Driver) -> None:
    old = slow_rewind(driver)
    for _ in range(driver.rng.randint(1, 3)):
        driver.rng.choice([driver.crash, driver.disturb])(old)
        driver.sleep(0, 0.3)
        driver.machines.start(old)
        driver.sleep(0.05, 0.8)


def failover_inside_rewind(driver: Driver) -> None:
    old = slow_rewind(driver)
    if driver.rng.random() < 0.5:
        driver.crash(driver.primary())
    else:
        diverge(driver)
    if driver.rng.random() < 0.3:
        driver.crash(old)
    driver.sleep(0, 1)


def two_forks(driver: Driver) -> None:
    """The first old primary returns only after its successor has diverged too."""
    driver.crash(diverge(driver))
    driver.machines.links.heal(deliver_late=False)
    driver.sleep(0.5, 1)
    diverge(driver)


def disturbed_rewind(driver: Driver) -> None:
    old = diverge(driver)
    driver.disturb(driver.rng.choice([old, driver.victim()]))
    driver.machines.start(old)
    driver.sleep(0.5, 2)


def storm(driver: Driver) -> None:
    for _ in range(driver.rng.randint(1, 7)):
        driver.disturb(driver.victim())
        driver.sleep(0, driver.rng.choice([0.1, 1, 3]))
        if driver.rng.random() < 0.4:
            driver.revive()
        if driver.rng.random() < 0.25:
            driver.machines.heal(deliver_late=driver.rng.random() < 0.5)


def contested_election(driver: Driver) -> None:
    """Faults in quick succession, while a slowed election runs."""
    rng = driver.rng
    driver.slow_links()
    for name in rng.sample(driver.names, 2):
        driver.slow_disk(name)
    driver.sleep(0.2, 0.6)
    rng.choice([driver.crash, driver.isolate])(driver.primary())
    for _ in range(rng.randint(2, 8)):
        driver.sleep(0, 0.4)
        name = rng.choice(driver.names)
        rng.choice([driver.crash, driver.crash, driver.isolate, driver.pause])(name)
        if rng.random() < 0.6:
            driver.revive()
        if rng.random() < 0.4:
            driver.machines.heal(deliver_late=True)
            driver.slow_links()


def split_brain(driver: Driver) -> None:
    """The primary keeps some standbys, which receive log that the others never see."""
    rng, old = driver.rng, driver.primary()
    bystanders = driver.others(old, *driver.synchronous())
    kept = [old, *rng.sample(rng.choice([bystanders, bystanders, driver.others(old)]), rng.randint(1, 2))]
    connection = driver.prepare_write(old)
    driver.cut([ETCD], kept, both_ways=rng.random() < 0.5)
    driver.cut(kept, driver.others(*kept), both_ways=True)
    driver.write(connection, bulk=True)
    driver.sleep(0.5, 2.5)
    if rng.random() < 0.5:
        driver.crash(*rng.sample(kept, rng.randint(1, 2)))
        driver.sleep(0, 1)


def quiet_deposition(driver: Driver) -> None:
    """With nothing unsaved to wait for, only its confirmations keep the old primary from a stale answer."""
    old = driver.primary()
    with driver.clients_at_rest():
        with driver.reading_afterwards(old):
            driver.sleep(0.2, 1)
            driver.cut([old], [*driver.others(old), ETCD], both_ways=True)
            if frozen := driver.rng.random() < 0.5:
                driver.pause(old)
            if new := driver.await_new_primary(old):
                driver.write(driver.prepare_write(new), bulk=False).result()
        if frozen:
            driver.machines.send(signal.SIGCONT, old)
        driver.sleep(0.5, 1)


def forced_failover(driver: Driver) -> None:
    """Without --accept-data-loss, it must refuse or lose nothing."""
    if driver.rng.random() < 0.5:
        driver.shard.run("pause")
    for _ in range(driver.rng.randint(0, 2)):
        driver.rng.choice([driver.crash, driver.isolate])(driver.victim())
        driver.sleep(0, 1)
    driver.machines.note("forced failover")
    driver.shard.run("failover", "--yes", interrupt=(5, signal.SIGKILL))
    driver.shard.run("resume", must=True)


def etcd_loses_its_data(driver: Driver) -> None:
    driver.disarm()
    if driver.rng.random() < 0.5:
        diverge(driver)
    driver.machines.note("etcd emptied")
    driver.machines.kill(ETCD)
    shutil.rmtree(driver.machines.folder / ETCD)
    driver.crash(*driver.rng.sample(driver.names, driver.rng.choice([0, 1, len(driver.names)])))
    driver.machines.heal(deliver_late=False)
    insist(driver, "recover-etcd")


def whole_shard_crash(driver: Driver) -> None:
    driver.write(driver.prepare_write(driver.primary()), bulk=driver.rng.random() < 0.5)
    for _ in range(driver.rng.randint(1, 2)):
        driver.sleep(0, 0.4)
        driver.crash(*driver.names)
        for name in driver.rng.sample(driver.names, len(driver.names)):
            driver.machines.start(name)
            driver.sleep(0, driver.rng.choice([0, 0.1, 1]))


def switchovers(driver: Driver) -> None:
    for _ in range(driver.rng.randint(1, 3)):
        to = driver.rng.choice([None, *driver.others(driver.primary())])
        switching = driver.pool.submit(driver.switch_over, to)
        if driver.rng.random() < 0.4:
            driver.sleep(0, 0.08)
            driver.crash(driver.rng.choice([driver.primary(), to or driver.victim()]))
            driver.revive()
        switching.result()
        driver.sleep(0, 0.5)


def polite_stop(driver: Driver) -> None:
    name = driver.victim()
    driver.machines.note("stop", name)
    driver.machines.kill(name, number=signal.SIGTERM)
    driver.sleep(0, 1)


def full_disks(driver: Driver) -> None:
    for name in driver.rng.choice([[driver.primary()], [driver.victim()], driver.names]):
        driver.fill_disk(name)
    for _ in range(3):
        driver.write(driver.prepare_write(driver.primary()), bulk=True)
        driver.sleep(0.5, 1.5)
    if driver.rng.random() < 0.5:
        driver.crash(driver.primary())
        driver.revive()
        driver.sleep(1, 2)


def fall_far_behind(driver: Driver) -> str:
    """A node misses much log that changes few pages, so that it catches up by copying those."""
    rng = driver.rng
    name = diverge(driver) if rng.random() < 0.4 else rng.choice(driver.others(driver.primary()))
    driver.crash(name)
    for _ in range(50):
        document = {"slot": 0, "size": 1_400_000}
        driver.write(driver.prepare_write(driver.primary()), bulk=False, document=document).result()
    driver.sleep(1, 1.5)
    return name


def disturbed_catching_up(driver: Driver) -> None:
    name = fall_far_behind(driver)
    driver.machines.disks[name]["bytes_per_second"] = 30_000_000
    bring_back(driver, name)
    for _ in range(driver.rng.randint(0, 3)):
        driver.sleep(0.1, 1)
        driver.rng.choice([driver.crash, driver.disturb])(driver.rng.choice([name, driver.primary()]))
        driver.revive()


def long_absence(driver: Driver) -> None:
    """Enough log is written that it would be deleted, were it not needed."""
    if driver.rng.random() < 0.5:
        driver.break_repository()
    else:
        driver.crash(driver.rng.choice(driver.others(driver.primary())))
    for _ in range(driver.rng.randint(4, 12)):
        driver.write(driver.prepare_write(driver.primary()), bulk=True).result()
        driver.sleep(0.1, 0.4)
    if driver.rng.random() < 0.5:
        diverge(driver)


def lost_disk(driver: Driver) -> None:
    machines, name, earlier = driver.machines, driver.victim(), None
    if driver.rng.random() < 0.6:
        driver.crash(name)
        earlier = machines.copy_disk(name)
        driver.recover()
        driver.rng.choice([lambda: driver.switch_over(name), lambda: diverge(driver), lambda: None])()
        driver.recover()
        driver.sleep(0, 1)
    for _ in range(driver.rng.randint(0, 3)):
        driver.rng.choice([driver.isolate, driver.pause, driver.slow_disk])(driver.victim())
        driver.sleep(0, 1)
    driver.crash(*{name, *driver.rng.choice([[], [driver.victim()], driver.names])})
    machines.note("old disk" if earlier else "empty disk", name, damage=True)
    machines.replace_disk(name, earlier)
    machines.start(name)
    driver.sleep(0, 1.5)


def replaced_node(driver: Driver) -> None:
    """A replica is removed, perhaps as the primary dies, and comes back new under its old name."""
    rng, machines = driver.rng, driver.machines
    driver.disarm()
    name = rng.choice([*driver.synchronous(), rng.choice(driver.others(driver.primary()))])
    machines.note("removed node", name, damage=True)
    machines.process(name).may_stop = True
    driver.names.remove(name)
    removing = driver.pool.submit(driver.shard.run, "node", "remove", name)
    if rng.random() < 0.6:
        driver.sleep(0, 0.15)
        driver.crash(driver.primary())
        driver.sleep(0, 1)
        driver.revive()
    removing.result()
    insist(driver, "node", "remove", name, until=lambda: name not in driver.shard.conninfos())
    machines.kill(name)
    machines.disks[name].settle()
    for retired in machines.folder.glob(f"{name}.removed-*"):
        shutil.rmtree(retired)
    driver.recover()
    rng.choice([diverge, storm])(driver)
    driver.recover()
    driver.shard.require("node", "add", name)
    driver.shard.require("cluster", "stop", name)  # It was started without the shim and the relays.
    driver.names.append(name)


def damaged_disk(driver: Driver) -> None:
    rng, machines, name = driver.rng, driver.machines, driver.victim()
    part = rng.choice(["pages/*.pages"] * 2 + ["log/*[0-9a-f].log", "patches/*.patches", "positions.1"])
    if stopped := part.startswith(("log", "patches")) or rng.random() < 0.5:
        driver.crash(name)
    machines.note("damaged " + part.split("/")[0], name, damage=True)
    if not stopped:
        machines.process(name).may_stop = True
    for path in sorted(machines.disks[name].data.glob(part)):
        with path.open("r+b") as file:
            for _ in range(rng.choice([1, 20])):
                file.seek(rng.randrange(max(path.stat().st_size - PAGE, 1)))
                file.write(rng.randbytes(rng.choice([1, 512, PAGE])))
    machines.start(name)
    driver.sleep(1, 3)
    insist(driver, "resync", name)


def forgetful_disk(driver: Driver) -> None:
    """Whole pages come back as they were earlier, or as zeros. Their checksums are right."""
    rng, machines = driver.rng, driver.machines
    name = rng.choice([driver.primary(), driver.victim()])
    path = machines.disks[name].data / "pages/000000.pages"
    earlier = path.read_bytes()
    for _ in range(rng.randint(1, 2)):
        driver.write(driver.prepare_write(driver.primary()), bulk=True).result()
    if rng.random() < 0.5:
        driver.shard.run("backup", "create", "--from", name, "--checkpoint-spread", "100ms")
    if rng.random() < 0.4:
        driver.crash(*rng.choice([[name], driver.names]))
    share, zeros = rng.choice([0.02, 0.3, 1]), rng.random() < 0.25
    machines.note("zeroed pages" if zeros else "older pages", name, damage=True)
    with path.open("r+b", buffering=0) as file:
        for at in range(0, min(len(earlier), path.stat().st_size) - PAGE + 1, PAGE):
            if rng.random() < share:
                os.pwrite(file.fileno(), bytes(PAGE) if zeros else earlier[at : at + PAGE], at)
    driver.revive()
    driver.write(driver.prepare_write(driver.primary()), bulk=True).result()  # It empties the cache.
    driver.sleep(1, 3)
    insist(driver, "resync", name)


def older_file(driver: Driver) -> None:
    """One file of a node, or one block of it, goes back in time. Then others draw on that node."""
    rng, machines = driver.rng, driver.machines
    name = rng.choice([driver.primary(), driver.primary(), driver.victim()])
    disk, part = machines.disks[name], rng.choice([*NEEDS_NO_REPAIR, *MAY_NEED_REPAIR])
    driver.shard.run("backup", "create", "--from", name, "--checkpoint-spread", "100ms")
    earlier = disk.contents(part)
    driver.write(driver.prepare_write(driver.primary()), bulk=True).result()
    absent = rng.choice([diverge, fall_far_behind])(driver)
    driver.crash(name)
    damage = part in MAY_NEED_REPAIR
    machines.note("older " + part.split("/")[0], name, damage=damage)
    disk.turn_back(earlier, rng)
    machines.links.heal(deliver_late=False)
    machines.start(name)
    if driver.observer.until(lambda sample: sample["nodes"][name]["state"] in ("primary", "standby"), 5):
        driver.switch_over(name)
        driver.shard.run("backup", "create", "--incremental", "--from", name)
    bring_back(driver, absent)
    driver.sleep(1, 3)
    if damage:
        insist(driver, "resync", name)


def older_control_file(driver: Driver) -> None:
    """The old primary's control file is from before it wrote pages that it must rewind."""
    name = driver.primary()
    disk = driver.machines.disks[name]
    earlier = (disk.data / "control").read_bytes()
    diverge(driver)
    driver.crash(name)
    disk.settle()
    driver.machines.note("older control", name)
    (disk.data / "control").write_bytes(earlier)
    bring_back(driver, name)


def lost_control_file(driver: Driver) -> None:
    rng, machines = driver.rng, driver.machines
    name = diverge(driver) if rng.random() < 0.3 else driver.victim()
    driver.crash(name)
    disk = machines.disks[name]
    disk.settle()
    machines.note("lost control file", name, damage=True)
    if size := rng.choice([0, 100, 2**20]):
        (disk.data / "control").write_bytes(rng.randbytes(size))
    else:
        (disk.data / "control").unlink()
    bring_back(driver, name)
    driver.sleep(0, 1.5)
    insist(driver, "resync", name)


def insist(driver: Driver, *command: str, until: Callable[[], bool] = bool) -> None:
    """Repeats a repair until it is done. Its node must not be the primary."""
    deadline = time.monotonic() + driver.shard.patience
    while time.monotonic() < deadline:
        driver.revive()
        if driver.primary() in command:
            driver.switch_over()
        if (outcome := driver.shard.run(*command)) or until():
            return
        time.sleep(0.3)
    raise Stuck(f"{command} keeps failing: {outcome.errors}")


def restart_armed(driver: Driver, name: str, armed: str) -> None:
    driver.machines.kill(name)
    driver.machines.start(name, armed)
    driver.await_serving(name)


def points_in_nodes() -> list[str]:
    """Expiry and restore run in their commands, and `backups.py` crashes those."""
    return [point for point in fault_points() if not point.startswith(("expire.", "restore."))]


def crash_at(driver: Driver, point: str, action: str = "crash") -> None:
    """Arms the point, and does what should reach it. It stays armed until the node ends."""
    rng, machines, area = driver.rng, driver.machines, point.split(".")[0]
    frequent = area in ("control", "file", "pages", "peer", "replay", "stream", "tree") or point == "log.sync"
    armed = f"{point}={action}@{rng.choice([1, 2, 5, 20]) if frequent else rng.choice([1, 1, 1, 2])}"
    name = rng.choice(driver.others(driver.primary()))
    machines.note("armed fault point", point=armed)
    if area == "rewind" or area in ("control", "file", "pages") and rng.random() < 0.5:
        name = diverge(driver)
        bring_back(driver, name, armed)
    elif area == "catch_up":
        name = fall_far_behind(driver)
        bring_back(driver, name, armed)
    elif area == "resync" or point.startswith("log.restart"):
        restart_armed(driver, name, armed)
        machines.note("resync", name, damage=True)
        driver.shard.run("resync", name)
    elif area in ("election", "fence", "promotion") or point == "log.before_timeline_record":
        for name in rng.sample(driver.others(driver.primary()), rng.randint(2, len(driver.names) - 1)):
            restart_armed(driver, name, armed)
        diverge(driver)
    else:
        restart_armed(driver, name, armed)
        if machines.lives(name):
            driver.switch_over(name)
            driver.write(driver.prepare_write(name), bulk=True)
        if area == "checkpoint":
            driver.shard.run("backup", "create", "--from", name, "--checkpoint-spread", "100ms")
        elif area in ("backup", "repo"):
            driver.shard.run("backup", "create", "--from", name, interrupt=(5, signal.SIGINT))
        elif area == "switchover":
            driver.switch_over()
        elif area == "sync_set":
            driver.crash(*driver.synchronous()[:1])
    if machines.lives(name) and action == "crash":
        machines.process(name).lives(wait=3)
    if not machines.lives(name):
        machines.lose_power(rng, name)
    if action == "fail":
        driver.cleanups.callback(driver.disarm)  # Its error is excused in this episode alone.


def crash_at_a_fault_point(driver: Driver) -> None:
    points = points_in_nodes()
    in_rewind = [point for point in points if point.startswith("rewind.")]
    action = driver.rng.choice(["crash"] * 6 + ["fail", "fail", "sleep:300", "sleep:2500"])
    crash_at(driver, driver.rng.choice(points + in_rewind * 2), action)


Episode = Callable[[Driver], None]
WEIGHTS: dict[Episode, int] = {
    plain_rewind: 1,
    littered_rewind: 2,
    rewind_by_hand: 1,
    interrupted_rewind: 3,
    failover_inside_rewind: 3,
    two_forks: 1,
    disturbed_rewind: 2,
    storm: 5,
    contested_election: 3,
    split_brain: 2,
    quiet_deposition: 1,
    forced_failover: 1,
    etcd_loses_its_data: 1,
    whole_shard_crash: 2,
    switchovers: 1,
    polite_stop: 1,
    full_disks: 1,
    long_absence: 1,
    disturbed_catching_up: 2,
    lost_disk: 2,
    damaged_disk: 1,
    forgetful_disk: 2,
    older_file: 3,
    older_control_file: 1,
    lost_control_file: 1,
    replaced_node: 1,
    crash_at_a_fault_point: 6,
}
