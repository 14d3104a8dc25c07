"""Says briefly what failed in the given steps of .ci/run, since only the end of a run's output may be kept.

    failures.py FOLDER STEP...

FOLDER holds each step's output as STEP.log, and its tests' results as STEP*.xml, in JUnit's format.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

Failure = tuple[str, list[str]]  # What failed, and its output.

SHOWN_IN_FULL, NAMED, LAST_LINES, WIDTH = 8, 40, 12, 200
CAUSE = re.compile(r"\berror: |ERROR: |WARNING: ThreadSanitizer|: Failure$|^E   \w|^    #[0-2] ")
NOISE = re.compile(r"\s*$|\[\d+/\d+\] |(=>| +)0x[0-9a-f]+:")  # Ninja's progress and ASan's map of memory.


def excerpt(lines: list[str]) -> list[str]:
    """The last lines, and the first causes that are named before them."""
    lines = [line[:WIDTH] for line in lines if not NOISE.match(line)]
    causes = list(dict.fromkeys(filter(CAUSE.search, lines[:-LAST_LINES])))[:6]
    return [*causes, *(["..."] if causes else []), *lines[-LAST_LINES:]]


def in_test_program(program: str, output: str) -> list[Failure]:
    """The tests that failed or never ended. If there are none, as with a leak, the program is to blame."""
    found: list[Failure] = []
    for run in output.split("[ RUN      ] ")[1:]:
        name, _, rest = run.partition("\n")
        own, *ending = re.split(rf"\[ +(OK|SKIPPED|FAILED) +\] {re.escape(name)}", rest, maxsplit=1)
        if not ending or ending[0] == "FAILED":
            found.append((f"{program} {name}" + ("" if ending else " (never ended)"), own.splitlines()))
    return found or [(program, output.splitlines())]


def failed_tests(results: Path) -> Iterator[Failure]:
    for case in ElementTree.parse(results).iter("testcase"):
        name = case.get("name", "")
        if case.get("status") == "fail":  # Only ctest gives a status.
            yield from in_test_program(name, case.findtext("system-out") or "")
        elif problems := [*case.iter("failure"), *case.iter("error")]:
            module = case.get("classname", "").replace(".", "/")
            yield f"{module}.py::{name}" if module else name, (problems[0].text or "").splitlines()


def failures(folder: Path, step: str) -> list[Failure]:
    results = sorted(folder.glob(f"{step}*.xml"))
    tests = [(f"{step}: {name}", lines) for file in results for name, lines in failed_tests(file)]
    return tests or [(step, (folder / f"{step}.log").read_text(errors="replace").splitlines())]


def main(folder: str, *steps: str) -> None:
    by_step = [failures(Path(folder), step) for step in steps]
    for found in by_step:
        for name, lines in found[: max(1, SHOWN_IN_FULL // len(steps))]:
            print(f"\n--- {name}", *excerpt(lines), sep="\n")
    print()
    for found in by_step:
        for name, _ in found[:NAMED]:
            print(f"FAILED {name}"[:WIDTH])
        if len(found) > NAMED:
            print(f"and {len(found) - NAMED} more")


if __name__ == "__main__":
    main(*sys.argv[1:])
