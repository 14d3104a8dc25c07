"""Judges a record, and counts what it covers."""

import re
from collections import Counter
from dataclasses import dataclass, field

from .check_commits import Violation, check_commits
from .check_operations import check_operations, rejoins
from .check_progress import lacking
from .keyless import check_keyless
from .record import Events

SHOWN_OF_EACH_RULE = 3


@dataclass
class Verdict:
    violations: list[Violation] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)

    def __iadd__(self, other: "Verdict") -> "Verdict":
        self.violations += other.violations
        self.counts += other.counts
        return self

    def __str__(self) -> str:
        lines: list[str] = []
        counted = [f"{count:>12,}  {what}" for what, count in sorted(self.counts.items())]
        for rule, count in Counter(rule for rule, _ in self.violations).items():
            lines.append(f"VIOLATION: {rule} ({count})")
            examples = [evidence for each, evidence in self.violations if each == rule]
            lines += [f"    {evidence[:2500]}" for evidence in examples[:SHOWN_OF_EACH_RULE]]
        return "\n".join([*lines, *counted] if self.violations else [*counted, "No violation."])


def judge(events: Events) -> Verdict:
    unmet = [("expectation", event["what"]) for event in events["unmet"]]
    return Verdict(
        [*check_commits(events), *check_operations(events), *check_keyless(events), *unmet], count(events)
    )


def count(events: Events) -> Counter[str]:
    counts = Counter(f"writes {write['outcome']}" for write in events["write"])
    counts.update(f"payments without keys {payment['outcome']}" for payment in events["payment"])
    counts.update("restores" if "target_between" in r else "reads" for r in events["read"] if r["answers"])
    counts.update(f"faults: {fault['fault']}" for fault in events["fault"])
    counts.update(f"errors: {e['sqlstate']}" for e in events["write"] + events["read"] if e.get("sqlstate"))
    counts.update("migrations cut off" if "error" in each else "migrations" for each in events["migration"])
    for _, node in rejoins(events):
        counts[f"rejoins by {node['last_rejoin']['method']}"] += 1
        if node["last_rejoin"]["method"] == "rewind" and node["last_rejoin"]["bytes_copied"]:
            counts["rejoins by rewind that copied pages"] += 1
    for text in [each["text"] for each in events["messages"]] + [
        each["errors"] for each in events["command"]
    ]:
        counts.update(f"crashes at {name}" for name in re.findall(r"crash at ([\w.]+)", text))
    counts["rejoins that caught up by pages"] = sum(
        m["text"].count("copied_pages") for m in events["messages"]
    )
    listed = {backup["id"]: backup["state"] for each in events["backups"] for backup in each["listed"]}
    counts.update(f"backups {state}" for state in listed.values())
    counts["changes of primary"] = max(len({s["timeline"] for s in events["status"] if s["primary"]}) - 1, 0)
    for figures in events["figures"]:
        counts.update({name: value for name, value in figures.items() if name not in ("type", "ended")})
    counts["calms in which writes had to go on"] = sum(not lacking(events, calm) for calm in events["calm"])
    counts["comparisons"] = len(events["comparison"])
    counts["episodes"] = len(events["episode"])
    counts["faults"] = len(events["fault"])
    if samples := events["status"]:
        counts["seconds"] = round(samples[-1]["ended"] - samples[0]["began"])
    return +counts
