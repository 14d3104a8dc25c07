"""The repository's path leads somewhere else for some nodes: to an old copy, or to the bare mount point."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

from .driver import Driver
from .episodes import Episode
from .record import position


def tally(repository: Path) -> int:
    return max((int(path.name, 16) for path in repository.glob("tally/0*")), default=0)


def mislead(driver: Driver, stale: bool) -> None:
    rng, shard, disks = driver.rng, driver.shard, driver.machines.disks
    real = Path(shard.require("status", "--json").json()["repo"])
    decoy = real.with_name(real.name + ".decoy")
    shutil.rmtree(decoy, ignore_errors=True)
    decoy.mkdir()
    if stale:
        # Objects come and go meanwhile, as under any copy.
        subprocess.run(["cp", "-al", f"{real}/.", decoy], stderr=subprocess.DEVNULL, check=False)
    deadline, copied = time.monotonic() + 15, tally(real)
    while (
        tally(real) < copied + 3 and time.monotonic() < deadline
    ):  # Until every node has heard of a later count.
        time.sleep(0.1)

    names = rng.choice([driver.names, [driver.primary()], driver.others(driver.primary())])
    driver.machines.note("repository is stale" if stale else "repository is unmounted", *names)
    for name in names:
        disks[name]["repository_elsewhere"] = 1
    for _ in range(rng.randint(3, 6)):
        driver.write(driver.prepare_write(driver.primary()), bulk=True).result()
        if rng.random() < 0.3:
            rng.choice([driver.crash, driver.switch_over])(rng.choice(driver.names))
            driver.revive()
        driver.sleep(0.5, 1.5)
    shard.run("backup", "create", "--from", rng.choice(names), interrupt=(3, signal.SIGINT))

    sample = driver.observer.until(lambda each: each["archived_lsn"], 5)
    plan = shard.run("restore", "--dry-run", "--json", "--without-other-repository")
    if sample and plan and position(plan.json()["target_lsn"]) < position(sample["archived_lsn"]):
        what = (
            f"{sample['archived_lsn']} counts as archived, but a restore ends at {plan.json()['target_lsn']}"
        )
        shard.recorder.add("unmet", what=what)
    if not stale and (decoy / "repository").exists():
        shard.recorder.add("unmet", what="a second repository was founded on the mount point")


def stale_repository(driver: Driver) -> None:
    mislead(driver, stale=True)


def unmounted_repository(driver: Driver) -> None:
    mislead(driver, stale=False)


WEIGHTS: dict[Episode, int] = {stale_repository: 1, unmounted_repository: 1}
