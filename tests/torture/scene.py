"""Faults that last and add up: who is away, who ails, and whether the one disk is lost yet."""

import time
from collections import defaultdict

from .check_progress import lacking, refuses_for_the_absent
from .driver import Driver
from .machines import ETCD, STRAY


class Scene:
    def __init__(self, driver: Driver) -> None:
        self.driver, self.machines, self.rng = driver, driver.machines, driver.rng
        self.away: list[str] = []  # In the order in which they left.
        self.ailing: set[str] = set()
        self.rebuilt: set[str] = set()
        self.may_lose_disk = True
        self.disturbed = False  # By a fault that may move the primary at any time.
        driver.disarm()
        self.repository_away = self.rng.random() < 0.5
        if self.repository_away:
            driver.break_repository(everywhere=True)

    def present(self) -> list[str]:
        return [name for name in self.driver.others(*self.away) if self.machines.lives(name)]

    def standbys(self) -> list[str]:
        """Those present, in a drawn order."""
        names = [name for name in self.present() if name != self.driver.primary()]
        return self.rng.sample(names, len(names))

    def churn(self) -> None:
        """Writes little or much log, which changes few pages."""
        driver, document = self.driver, {"slot": 0, "size": 1_400_000}
        for _ in range(self.rng.choice([1, 4, 4, 15, 15, 50])):
            connection = driver.prepare_write(driver.primary())
            if not driver.write(connection, bulk=False, seconds=3, document=document).result():
                return

    def leave(self, name: str) -> None:
        """Mostly by a crash. A node that is cut off or frozen comes back by a restart too."""
        driver, way = self.driver, self.rng.random()
        self.away.append(name)
        if way < 0.8:
            driver.crash(name)
        elif way < 0.9 and name not in self.ailing:
            driver.pause(name)
        else:
            driver.cut([name], [*driver.others(name), STRAY, ETCD], both_ways=True)

    def thin_out(self, remaining: int) -> None:
        """Standbys leave one by one, so that each has missed another amount of log."""
        for name in self.standbys()[remaining:]:
            self.leave(name)
            if self.rng.random() < 0.5:
                self.churn()
        self.churn()
        self.driver.sleep(0.2, 1.5)

    def come_back(self, name: str) -> None:
        if self.machines.lives(name):
            self.driver.crash(name)
        self.machines.links.mend([(name, other) for other in [*self.driver.others(name), STRAY, ETCD]])
        self.machines.start(name)
        self.away = [other for other in self.away if other != name]

    def lose_disk(self, name: str) -> None:
        """Only the first time; afterwards the node just crashes."""
        self.away.append(name)
        self.driver.crash(name)
        if self.may_lose_disk:
            self.may_lose_disk = False
            self.rebuilt.add(name)
            self.machines.note("empty disk", name, damage=True)
            self.machines.replace_disk(name, None)

    def ail(self, name: str, stall: bool) -> None:
        self.ailing.add(name)
        self.disturbed = True
        (self.driver.stall_disk if stall else self.driver.limp)(name)

    def strike(self, name: str) -> None:
        """The node crashes or loses its disk, and mostly comes back at once."""
        self.disturbed = True
        self.rng.choice([self.leave, self.lose_disk, self.lose_disk])(name)
        self.driver.sleep(0, 1)
        if self.rng.random() < 0.7:
            self.come_back(name)

    def expect_progress(self) -> None:
        """Leaves the shard alone until it takes a write. `check_progress` judges whether it had to."""
        driver, machines = self.driver, self.machines
        driver.observer.until(lambda _: True, 10)
        pids = {name: machines.process(name).pid for name in self.present()}
        calm = {"began": time.monotonic(), "rebuilt": sorted(self.rebuilt)}
        calm["repository_away"] = self.repository_away
        calm["sound"] = {name: pid for name, pid in pids.items() if name not in self.ailing}
        calm["ailing"] = {name: pid for name, pid in pids.items() if name in self.ailing}
        so_far = defaultdict(list, status=driver.observer.samples[:], fault=machines.faults)
        seconds = self.rng.uniform(0.5, 3) if lacking(so_far, calm) else driver.shard.patience
        while time.monotonic() < calm["began"] + seconds:
            samples = [sample for sample in driver.observer.samples if sample["began"] > calm["began"]]
            if refuses_for_the_absent(calm, samples):
                break
            if driver.write(driver.prepare_write(driver.primary()), bulk=False, seconds=2).result():
                break
            time.sleep(0.1)
        machines.recorder.add("calm", **calm)

    def bring_all_back(self) -> None:
        """One by one, and after each the shard must go on if it can."""
        for name in self.rng.sample(sorted(set(self.away)), len(set(self.away))):
            self.come_back(name)
            if self.rng.random() < 0.5:
                self.expect_progress()
