"""Checks backups, rewinds, the log's retention and liveness, from what the commands reported."""

import bisect
import itertools
import math
import re
from collections.abc import Iterator

from .check_commits import Violation
from .check_progress import check_progress
from .record import Event, Events, position
from .shard import SERVING, all_serve

# What a client may be told while nodes fail: a lost connection, a conflict, a refusal, or a shutdown.
EXPECTED_ERRORS = ("08", "25006", "40", "53100", "57", "72000")
IO_ERRORS = ("58030", "XX001")
DISK_FAULTS = ("failed sync", "disk full", "failing fault point")
BUG_MESSAGE = re.compile(r"^.*(check failed|Sanitizer|runtime error:|terminate called).*$", re.MULTILINE)


def check_operations(events: Events) -> Iterator[Violation]:
    for check in (
        check_liveness,
        check_progress,
        check_switchovers,
        check_processes,
        check_errors,
        check_backups,
        check_failed_backups,
        check_rewinds,
        check_retention,
    ):
        yield from check(events)


def during(events: Events, faults: list[Event], moment: float) -> bool:
    """Whether one of the faults came earlier in the episode that holds the moment."""
    episodes = [episode["ended"] for episode in events["episode"]]
    started = max((start for start in episodes if start <= moment), default=-math.inf)
    return any(started <= fault["ended"] <= moment for fault in faults)


def damage_to(events: Events, node: str) -> list[Event]:
    return [fault for fault in events["fault"] if fault.get("damage") and node in fault["nodes"]]


def rejoins(events: Events) -> Iterator[tuple[Event, Event]]:
    """Each rejoin once: the status that first showed it, and the node's part of that."""
    last: dict[str, Event] = {}
    for sample in events["status"]:
        for node in sample["nodes"].values():
            if node["last_rejoin"] not in (None, last.get(node["name"])):
                last[node["name"]] = node["last_rejoin"]
                yield sample, node


def check_liveness(events: Events) -> Iterator[Violation]:
    for stuck in events["stuck"]:
        yield "stuck", stuck["why"]
    repairs = [
        (sample, node) for sample, node in rejoins(events) if node["last_rejoin"]["method"] == "resync"
    ]
    for sample in events["status"]:
        repairs += [(sample, n) for n in sample["nodes"].values() if n["state"] in ("resyncing", "unusable")]
    for sample, node in repairs:
        asked = [fault for fault in events["fault"] if fault.get("rebuilds") == node["name"]]
        if not during(events, damage_to(events, node["name"]) + asked, sample["ended"]):
            yield "needless resync", f"at {sample['ended']}: {node}"


def check_switchovers(events: Events) -> Iterator[Violation]:
    """Each of these had no fault beside it, so it may be refused, but no third node may end up leading."""
    for switch in events["switchover"]:
        if switch["after"] not in (switch["before"], switch["to"]):
            yield "wrong successor", f"{switch}"


def check_processes(events: Events) -> Iterator[Violation]:
    for messages in events["messages"]:
        text = messages["text"]
        if bug := BUG_MESSAGE.search(text):
            yield "crash", f"{messages['node']} before {messages['ended']}: {bug[0]}"
        elif messages.get("unasked") and not messages["may_stop"] and "event=fault.crash" not in text:
            yield "crash", f"{messages['node']} ended by itself before {messages['ended']}: {text[-600:]}"
    for command in events["command"]:
        killed = command["code"] < 0 and not command["interrupted"] and "fault.crash" not in command["errors"]
        if killed or BUG_MESSAGE.search(command["errors"]):
            yield "crash", f"{command}"
        elif command["must"] and command["code"] != 0:
            yield "command failed", f"{command}"


def check_errors(events: Events) -> Iterator[Violation]:
    """Only a fault of the node's own disk excuses an I/O error. Writers know a node by its port."""
    names = {port: name for event in events["ports"] for name, port in event["of"].items()}
    disk_faults = [fault for fault in events["fault"] if fault.get("damage") or fault["fault"] in DISK_FAULTS]
    for request in (*events["write"], *events["read"], *events["migration"]):
        state = request.get("sqlstate") or ""
        if request.get("audit") and "error" in request:
            yield "audit failed", f"{request['node']}: {state} {request['error']}"
        elif state and not state.startswith(EXPECTED_ERRORS):
            node = names.get(request["node"], request["node"])
            excuses = [fault for fault in disk_faults if node in fault["nodes"]]
            if state not in IO_ERRORS or not during(events, excuses, request["ended"]):
                yield (
                    "unexpected error",
                    f"{request['node']} at {request['ended']}: {state} {request['error']}",
                )


def check_backups(events: Events) -> Iterator[Violation]:
    """That each complete backup restores is checked with the reads, since each is restored."""
    listings = events["backups"]
    for made in events["backup"]:
        listing = next((listing for listing in listings if listing["began"] > made["ended"]), None)
        states = {backup["id"]: backup["state"] for backup in listing["listed"]} if listing else {}
        # Expiry takes a backup only when two newer ones are complete.
        if listing and states.get(made["id"]) != "complete" and list(states.values()).count("complete") < 2:
            yield "backup not listed", f"{made} is not complete in {listing}"
    for earlier, later in itertools.pairwise(listings):
        had, has = (any(b["state"] == "complete" for b in each["listed"]) for each in (earlier, later))
        if had and not has:
            yield "backup not listed", f"the last complete backup went between {earlier} and {later}"


def check_failed_backups(events: Events) -> Iterator[Violation]:
    """A backup needs a reason to fail: a fault that has not ended before it, or a change among the nodes."""
    for command in events["command"]:
        if command["words"][:2] != ["backup", "create"] or command["code"] == 0 or command["interrupted"]:
            continue
        began, ended = command["began"], command["ended"]
        whole_since = max((each["ended"] for each in events["recovery"] if each["ended"] <= began), default=0)
        faulty = any(whole_since <= fault["ended"] <= ended for fault in events["fault"])
        before = [sample for sample in events["status"] if sample["ended"] < began][-1:]
        after = [sample for sample in events["status"] if sample["began"] > ended][:1]
        meanwhile = [s for s in events["status"] if s["ended"] >= began and s["began"] <= ended]
        around = before + meanwhile + after
        shapes = {(sample["timeline"], *(n["pid"] for n in sample["nodes"].values())) for sample in around}
        steady = len(shapes) == 1 and all(map(all_serve, around))
        if steady and not faulty and "injected fault" not in command["errors"]:
            yield "backup failed", f"{command}"


def check_rewinds(events: Events) -> Iterator[Violation]:
    for comparison in events["comparison"]:
        if not comparison["same"]:
            yield "pages differ", f"{comparison}"
    reads = sorted((read for read in events["read"] if read["answers"]), key=lambda read: read["began"])
    starts = [read["began"] for read in reads]
    for earlier, later in itertools.pairwise(events["status"]):
        for name, node in earlier["nodes"].items():
            again = later["nodes"].get(name, {})
            # A node that finds more damage may end one rewind, serve, and begin another between two samples.
            if node["state"] in ("rewinding", "resyncing", "unusable") and all(
                node[fact] == again.get(fact) for fact in ("state", "pid", "timeline", "last_rejoin")
            ):
                span = reads[bisect.bisect(starts, earlier["ended"]) : bisect.bisect(starts, later["began"])]
                if any(read["node"] == name and read["ended"] < later["began"] for read in span):
                    yield "served too early", f"{name} answered at {earlier['ended']}, as {node}"


def log_start(node: Event) -> int:
    return max(position(node["log_start_lsn"]), node["oldest_segment"] or 0)


def archive_end(sample: Event) -> int:
    """Log may go once either repository holds it."""
    ends = [sample["archived_lsn"], sample.get("second_lsn"), (sample["restorable"] or {}).get("to_lsn")]
    return max(position(end or "0/0") for end in ends)


def check_retention(events: Events) -> Iterator[Violation]:
    """Where a serving node's log starts must be behind the archive and every replica.

    A status is not one instant, so each deletion is held against the needs in the next status. A
    replica that ended, or is silent, can have flushed no more than the primary has a status later. The
    log that a backup needs is in the archive, and restoring the backup shows that it stayed there.
    """
    samples = events["status"]
    local = any(node["pid"] for sample in samples for node in sample["nodes"].values())
    archived = 0
    flushed: dict[str, int] = {}
    unknown: set[str] = set()
    renewals = [fault for fault in events["fault"] if fault.get("rebuilds") and fault.get("damage")]
    for before, sample, after in zip(samples, samples[1:], samples[2:], strict=False):
        # Others' needs outlast a change of members. A name that comes back is a new replica.
        renewed = {f["rebuilds"] for f in renewals if before["began"] <= f["ended"] <= after["ended"]}
        stayed = before["nodes"].keys() & sample["nodes"].keys() & after["nodes"].keys() - renewed
        flushed = {name: flushed.get(name, 0) for name in after["nodes"]}
        unknown = unknown & stayed | flushed.keys() - stayed
        archived = max(archived, archive_end(after))
        primary = after["nodes"].get(after["primary"])
        if primary:
            flushed |= {name: max(flushed[name], position(primary["flushed_lsn"])) for name in unknown}
            unknown.clear()
        for name, node in after["nodes"].items():
            reported = position(node["flushed_lsn"] or "0/0")
            flushed[name] = max(flushed.get(name, 0), reported)
            restarted = name not in stayed or node["pid"] != sample["nodes"][name]["pid"]
            if restarted or not reported and (node["pid"] or not local):
                unknown.add(name)
        for name in stayed:
            earlier, node = before["nodes"][name], sample["nodes"][name]
            serving = node["state"] in SERVING and earlier["state"] in SERVING
            steady = serving and all(node[fact] == earlier[fact] for fact in ("pid", "last_rejoin"))
            survived = node["pid"] == after["nodes"][name]["pid"]  # Else its disk may have been replaced.
            if not (steady and survived) or log_start(node) <= log_start(earlier):
                continue
            needs = {f"replica {other}": flushed[other] for other in flushed.keys() - unknown}
            needs |= {"the archive": archived} if primary or after["restorable"] else {}
            for holder, need in needs.items():
                if log_start(node) > need:
                    yield "log deleted", f"at {sample['ended']} {holder} needed {need:X}, but {node}"
