"""A rig's main figures, as a few lines. bench/README.md says what each means."""

from collections.abc import Iterator
from typing import Any

import drill
from screen import Result

# For the last line: each figure's place in the result.
MAIN_FIGURES = {
    "rig": "rig",
    "on_disk": "on_disk",
    "disk_carries": "fio.disk_carries",
    "offered": "rate",
    "room_gb": "room_gb",
    "lag_s": "worst_lag_s.standbys",
    "backup_mb_s": "backup_mb_s",
    "outage_s": "write_outage_s",
    "serves_s": "serves_s",
    "rejoin_by": "rejoin_detail.method",
    "restore_s": "restore_s",
    "compare_loaded_s": "compare_loaded_s",
    "free_gib": "least_free_gib",
    "node_mib": "most_node_mib",
    "stolen_percent": "stolen_percent",
    "unplanned_primaries": "unplanned_primaries",
    "logs": "logs",
}
NODE_COSTS = ("kb", "transfers", "own_kb", "page_reads", "page_writes", "cpu_us")


def short(value: Any) -> str:
    if isinstance(value, list):
        return ",".join(map(short, value))
    if isinstance(value, float):
        return f"{value:.3g}" if value < 100 else f"{value:.0f}"
    return str(value)


def pairs(figures: dict[str, Any], names: tuple[str, ...] = ()) -> str:
    return " ".join(f"{name}={short(figures[name])}" for name in names or figures if name in figures)


def phase_lines(name: str, phase: Result) -> Iterator[str]:
    finished = sorted(phase["finished_s"].values())
    yield f"{name}: {pairs(phase, ('seconds', 'tps', 'p50_ms', 'p99_ms'))} finished_s={short(finished)}"
    if phase.get("tps_by_span"):
        yield f"  {pairs(phase, ('tps_by_span', 'p99_ms_by_span'))}"
    for node, costs in phase.get("a_payment", {}).items():
        yield f"  {node} {pairs(costs, NODE_COSTS)}"


def last_line(result: Result, checks: tuple[str, ...]) -> str:
    """Leaves out the figures that the run did not reach."""
    figures = {}
    for name, place in MAIN_FIGURES.items():
        group, _, field = place.rpartition(".")
        if (value := ((result.get(group) or {}) if group else result).get(field)) is not None:
            figures[name] = value
    wrong = [check for check in dict.fromkeys((*checks, "same_pages")) if result.get(check) is False]
    reasons = [f"not {check}" for check in wrong] + result.get("failed", "").splitlines()[:1]
    verdict = "passed" if drill.passed(result, checks) else f"FAILED: {'; '.join(reasons)[:300]}"
    return f"{pairs(figures)} {verdict}"


def lines(result: Result, checks: tuple[str, ...]) -> Iterator[str]:
    for name, phase in result["phases"].items():
        yield from phase_lines(name, phase)
        for cause, cost in result.get("accounts", {}).get(name, {}).items():
            if cost["kb"] >= 0.05 or cost["transfers"] >= 0.005:
                yield f"    {cause} {pairs(cost)}"
    if "room_gib_by_kind" in result:
        yield f"room, GiB: {pairs(result['room_gib_by_kind'])}"
    yield last_line(result, checks)
