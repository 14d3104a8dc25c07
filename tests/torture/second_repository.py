"""A second repository, and its outages."""

from pathlib import Path

from .driver import Driver
from .episodes import Episode, diverge, long_absence, storm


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


WEIGHTS: dict[Episode, int] = {second_repository_away: 3}
