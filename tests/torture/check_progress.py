"""Checks that a shard which has what docs/failover.md lists takes writes again unaided.

A *calm* is a time in which the faults stay as they are and no command runs. It names each node that runs
and can be reached, with its process: those that are `sound`, and those `ailing` by a stall or a limp.
"""

import itertools
from collections.abc import Iterator

from .check_commits import Violation
from .record import Event, Events
from .shard import SERVING

LASTING_REFUSAL_SECONDS = 2


def lacking(events: Events, calm: Event) -> str | None:
    """What the shard lacks as the calm begins. In doubt it lacks something, so that no alarm is false."""
    samples = [sample for sample in events["status"] if sample["ended"] <= calm["began"]]
    now, led = samples[-1], next(sample for sample in reversed(samples) if sample["primary"])
    if now["etcd_error"] or now["paused"] or now["timeline"] != led["timeline"]:
        return "a record that is known, and automatic failover"
    present = calm["sound"] | calm["ailing"]

    def caught_up(name: str) -> bool:
        """Since it last started, and since it was last asked to rebuild."""
        rebuilds = [fault["ended"] for fault in events["fault"] if fault.get("rebuilds") == name]
        since = max((moment for moment in rebuilds if moment <= calm["began"]), default=0)
        seen = [sample["nodes"].get(name) for sample in samples if sample["began"] > since]
        own = [node["state"] for node in seen if node and node["pid"] == present.get(name, 0)]
        answers = [state for state in own if state != "down"]
        return bool(answers) and answers[-1] in SERVING

    primary, sound = led["primary"], calm["sound"].keys() & now["nodes"].keys()
    for standby in now["sync_set"] or [primary]:
        both = primary != standby and {primary, standby} <= sound
        if not (caught_up(primary) or caught_up(standby) or both):
            return f"the log of {primary} or {standby}"
    if len(sound) < 2:
        return "a second node"
    if not any(name not in calm["rebuilt"] or caught_up(name) for name in sound):
        return "a node with all pages"
    return None


def refuses_for_the_absent(calm: Event, samples: list[Event]) -> bool:
    """Log that is kept for an absent member or repository may fill `log_limit`, and writes are then rightly
    refused. That must be so to the calm's end, and not just for a moment."""

    def refuses(sample: Event) -> bool:
        return bool(sample["primary"] and sample["nodes"][sample["primary"]]["refusing_writes"])

    spell = list(itertools.takewhile(refuses, reversed(samples)))
    if not spell or spell[0]["began"] - spell[-1]["began"] < LASTING_REFUSAL_SECONDS:
        return False
    return calm["repository_away"] or bool(spell[0]["nodes"].keys() - calm["sound"].keys())


def check_progress(events: Events) -> Iterator[Violation]:
    for calm in events["calm"]:
        writes, samples = (
            [e for e in events[kind] if calm["began"] <= e["began"] and e["ended"] <= calm["ended"]]
            for kind in ("write", "status")
        )
        answered = any(write["outcome"] == "acknowledged" for write in writes)
        if not (answered or refuses_for_the_absent(calm, samples) or lacking(events, calm)):
            nodes = [(n["name"], n["state"], n["reason"]) for s in samples[-1:] for n in s["nodes"].values()]
            yield "no progress", f"no write in {calm['ended'] - calm['began']:.0f} s of {calm}: {nodes}"
