"""Runs chosen tests many times, side by side, on busy cores. Called by `make stress`.

A test is a pytest id (tests/cluster/test_roles.py::test_name), or a C++ test program with an optional
filter (sql_test, 'sql_test:Portals.*'). All of it, the load too, stays on the cores that this command may
use, which `taskset` can narrow.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import contextmanager
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CORES = len(os.sched_getaffinity(0))
HANG_S = 900
LAST_LINES = 25
# Ends by itself once this command has gone, however that ended.
SPIN = f"import os\nwhile os.getppid() == {os.getpid()}: pass"


def is_pytest(test: str) -> bool:
    return test.startswith("tests/")


def programs(test: str) -> list[str]:
    return ["tideline", "tideline-load", "torture_shim"] if is_pytest(test) else [test.partition(":")[0]]


def command(test: str, build: Path) -> list[str]:
    if is_pytest(test):
        return [sys.executable, "-m", "pytest", "-q", "-x", "-p", "no:cacheprovider", test]
    program, _, pattern = test.partition(":")
    return [str(build / "bin" / program), "--gtest_brief=1", f"--gtest_filter={pattern or '*'}"]


def names_a_test(test: str, build: Path) -> bool:
    """A C++ filter that matches nothing would pass every time."""
    listing = "--collect-only" if is_pytest(test) else "--gtest_list_tests"
    listed = subprocess.run([*command(test, build), listing], capture_output=True, text=True)
    return listed.returncode == 0 and (is_pytest(test) or "\n  " in listed.stdout)


@contextmanager
def busy_cores(count: int) -> Iterator[None]:
    spinners = [subprocess.Popen([sys.executable, "-c", SPIN]) for _ in range(count)]
    try:
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
            spinner.wait()


def run_once(words: list[str], log: Path) -> tuple[bool, float]:
    """Gives whether it passed, and its seconds."""
    start = time.monotonic()
    with log.open("w") as output, subprocess.Popen(words, stdout=output, stderr=output) as process:
        try:
            process.wait(HANG_S)
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGINT)  # On this one, pytest stops the nodes that it started.
            process.wait()
            print(f"Interrupted after {HANG_S} s.", file=output)
    return process.returncode == 0, time.monotonic() - start


def stress(test: str, options: argparse.Namespace, logs: list[Path]) -> str:
    """Prints each failure as it comes, and keeps only the logs of those. Gives a line that sums up."""
    pool = ThreadPoolExecutor(options.at_once)
    try:
        runs = {pool.submit(run_once, command(test, options.build), log): log for log in logs}
        for run in as_completed(runs):
            log = runs[run]
            if run.result()[0]:
                log.unlink()
            else:
                lines = log.read_text(errors="replace").splitlines()[-LAST_LINES:]
                print(f"--- {test} failed; all its output is in {log}", *lines, sep="\n", flush=True)
    finally:
        pool.shutdown(cancel_futures=True)
    passed, seconds = zip(*(run.result() for run in runs), strict=True)
    return f"{sum(passed)} of {len(runs)} passed, in {min(seconds):.1f} to {max(seconds):.1f} s each: {test}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tests", nargs="+", metavar="TEST")
    parser.add_argument("--runs", type=int, default=20, help="of each test (%(default)s)")
    parser.add_argument("--at-once", type=int, default=max(2, CORES // 2), help="runs (%(default)s)")
    parser.add_argument("--load", type=int, default=CORES, help="processes that only spin (%(default)s)")
    parser.add_argument("--build", type=Path, default=Path("build"), help="its folder (%(default)s)")
    options = parser.parse_args()
    if min(options.runs, options.at_once) < 1:
        parser.error("--runs and --at-once must be 1 or more")

    os.chdir(ROOT)
    os.environ["TIDELINE_REQUIRE_TOOLS"] = "1"  # A skipped test would pass every time.
    os.environ.setdefault("TIDELINE_PROGRAM", str(options.build.resolve() / "bin/tideline"))
    targets = sorted({program for test in options.tests for program in programs(test)})
    if subprocess.run(["ninja", "-C", options.build, "-j", os.environ.get("JOBS", "2"), *targets]).returncode:
        return 1
    for test in options.tests:
        if not names_a_test(test, options.build):
            parser.error(f"no test is named {test}, or its file does not load")

    folder = Path(tempfile.mkdtemp(prefix="tideline-stress-"))
    with busy_cores(options.load):
        results = [
            stress(test, options, [folder / f"{number}-{run}.log" for run in range(options.runs)])
            for number, test in enumerate(options.tests)
        ]
    print(*results, sep="\n")
    if any(folder.iterdir()):
        return 1
    shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
