"""A second repository, its outages, and a shard that follows it."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

from .clients import Reader, Watchdog, connect
from .driver import Driver
from .episodes import Episode, diverge, long_absence, storm
from .shard import Shard


def repository_in(folder: Path) -> Path:
    return folder / "far/repo"


def second_repository_away(driver: Driver) -> None:
    """Its disk is unmounted during other faults. Those can take the first away too."""
    mount = repository_in(driver.machines.folder.parent).parent
    if not mount.exists():
        return
    driver.machines.note("second repository is away")
    away = mount.rename(mount.with_suffix(".away"))
    try:
        driver.rng.choice([diverge, long_absence, storm])(driver)
    finally:
        away.rename(mount)


class Follower:
    """A shard of one node."""

    def __init__(self, source: Shard, folder: Path) -> None:
        self.shard, self.folder = Shard(["--dir", str(folder)], source.recorder, source.patience), folder

    @contextlib.contextmanager
    def following(self, repository: Path, port: int) -> Iterator["Follower"]:
        flags = ["--standbys", 0, "--port", port, "--set", "cache_size=64MiB"]
        try:
            self.shard.require("cluster", "up", "--follow", repository, *flags)
            yield self
        finally:
            self.shard.run("cluster", "down")
            if (log := self.folder / "n1.log").exists():
                self.shard.recorder.add("messages", node="follower", text=log.read_text())

    def promote_and_audit(self) -> None:
        """The clients must have stopped, and their writes be in the repository."""
        now = time.monotonic()
        self.shard.require("promote", "--yes")
        with contextlib.closing(connect(self.shard.conninfos()["n1"])) as connection:
            reader = Reader("the promoted shard", 0, self.shard.recorder, Watchdog())
            reader.audit(connection, self.shard.patience, backup=None, target_between=(now, now))


WEIGHTS: dict[Episode, int] = {second_repository_away: 3}
