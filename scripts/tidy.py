"""Runs clang-tidy on the given C++ files, except on those that have passed before just as they are now.

    tidy.py FILE...

A pass is remembered in the user's cache folder, so all clones share it. It holds for the same program,
settings and compiler flags, and the same bytes in the file and in everything that it includes.
A finding is never remembered. JOBS says how many files are checked at once.
"""

import functools
import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BUILD = ROOT / "build-lint"  # Other builds may compile in batches, and this one names each file.
PLUGIN = ROOT / "scripts/lint_plugin/own_code.cpp"
TIDY = ["clang-tidy-19", "--quiet", f"-p={BUILD}", f"--load={BUILD}/bin/lint_plugin.so"]
TIDY += ["--checks=tideline-own-code-only"]  # This adds to the checks of .clang-tidy.
PASSES = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tideline/tidy"
KEPT_S = 30 * 24 * 3600
JOBS = int(os.environ.get("JOBS", 1))


def run(*command: str | Path) -> subprocess.CompletedProcess[str]:
    pages = os.environ | {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}  # Huge ones save 7% of the time.
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=pages)


def prepare() -> None:
    configure = ["cmake", "-G", "Ninja", "-S", str(ROOT), "-B", str(BUILD), "-DTIDELINE_LINT=ON"]
    for command in (configure, ["ninja", "-C", str(BUILD), "lint_plugin"]):
        if (done := run(*command)).returncode != 0:
            sys.exit(done.stdout)


def inputs_of(commands: list[dict[str, str]]) -> dict[str, list[str]]:
    """By source file, all that the compiler reads for it. A file that cannot be scanned is left out."""
    with tempfile.NamedTemporaryFile("w", suffix=".json") as listing:
        json.dump(commands, listing)
        listing.flush()
        scan = ["clang-scan-deps-19", "-compilation-database", listing.name, "-j", str(JOBS)]
        output = subprocess.run([*scan, "-format=experimental-full"], capture_output=True).stdout
    units = json.loads(output or "{}").get("translation-units", [])
    return {each["input-file"]: each["file-deps"] for unit in units for each in unit["commands"]}


def digest(path: str | Path) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def keys_of(files: list[Path]) -> dict[Path, str]:
    """A key changes with all that could change the findings, but not with the place of the clone."""
    commands = json.loads((BUILD / "compile_commands.json").read_text())
    commands = [command for command in commands if Path(command["file"]) in files]
    inputs = inputs_of(commands)
    digest_once = functools.cache(digest)
    tools = [shutil.which(TIDY[0]) or TIDY[0], PLUGIN]
    keys = {}
    for file in filter(lambda file: str(file) in inputs, files):
        folders = [folder for folder in file.parents if folder.is_relative_to(ROOT)]
        settings = [path for folder in folders if (path := folder / ".clang-tidy").exists()]
        flags = [command["command"] for command in commands if command["file"] == str(file)]
        contents = [f"{path} {digest_once(path)}" for path in (*tools, *settings, *inputs[str(file)])]
        text = "\n".join([*TIDY, *flags, *contents]).replace(f"{ROOT}/", "")
        keys[file] = hashlib.sha256(text.encode()).hexdigest()
    return keys


def check(file: Path, key: str | None) -> bool:
    done = run(*TIDY, file)
    print(re.sub(r"(?m)^\d+ warnings? generated\.\n", "", done.stdout), end="", flush=True)
    if done.returncode != 0:
        print(f"{file}: error: clang-tidy ended with {done.returncode}", flush=True)
    elif key and keys_of([file]).get(file) == key:  # Someone may have edited it meanwhile.
        (PASSES / key).touch()
    return done.returncode == 0


def has_passed(key: str | None) -> bool:
    if key is None or not (PASSES / key).exists():
        return False
    (PASSES / key).touch()
    return True


def forget_unused() -> None:
    for entry in PASSES.iterdir():
        if entry.stat().st_mtime < time.time() - KEPT_S:
            entry.unlink(missing_ok=True)


def main(*names: str) -> int:
    files = [Path(name).resolve() for name in names]
    prepare()
    PASSES.mkdir(parents=True, exist_ok=True)
    keys = keys_of(files)
    changed = [file for file in files if not has_passed(keys.get(file))]
    # The largest first, so that none of them is left to run alone at the end.
    changed.sort(key=lambda file: -file.stat().st_size)
    with ThreadPoolExecutor(JOBS) as pool:
        passed = list(pool.map(check, changed, map(keys.get, changed)))
    forget_unused()
    print(f"clang-tidy checked {len(changed)} files; {len(files) - len(changed)} had passed before")
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
