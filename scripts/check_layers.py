"""Checks that each folder under src/ includes only itself and the folders before it in CMakeLists.txt, and
that none goes round the runtime, which would block a worker's other sessions and escape the simulation."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

# What only src/runtime may do, and what the others use for it.
RUNTIME_ONLY = {
    "start_task": r"std::(j?thread|async)\b|\bpthread_create\b",
    "sleep_for or yield_task": r"std::this_thread|\b(usleep|(clock_)?nanosleep|sched_yield)\("
    r"|(?<![\w.>])sleep\(\d",
    "now or wall_now": r"_clock::now\b|\b(clock_gettime|gettimeofday|__rdtsc)\(|\btime\((nullptr|NULL|0|&)",
    "Mutex, CondVar, Latch or Promise": r"std::(\w*mutex|condition_variable\w*|(shared_)?future|promise"
    r"|packaged_task|call_once|\w+_semaphore|latch|barrier|atomic_(flag_)?wait\w*)\b"
    r"|\b(pthread_(mutex|cond|rwlock)_\w+|sem_wait)\(",
}
# Commands also manage processes and their files, and never run in a simulation.
RUNTIME_OR_CLI = {
    "runtime/file.h": r"std::[io]?fstream\b|\b(fopen|pread|pwrite|fsync|fdatasync)\("
    r"|filesystem::(exists|is_\w+|file_size|remove\w*|rename|copy\w*|create_\w+|resize_file|space"
    r"|\w*directory_iterator)\b",
    "runtime/net.h": r"<(sys/socket|poll|sys/epoll|netdb)\.h>",
}
# Headers that only their own folder may include.
PRIVATE_HEADERS = ("pages/parts.h",)
# The layers inside a folder. Each uses only those before it, and "" is the folder's own files.
INNER_LAYERS = {
    "repo": "store archive runs backup restore upkeep".split(),
    "node": [*"common config peers repository parts archiving duties watches roles".split(), "", "admin"],
}


def inner_violations(folder: str, path: Path, source: str) -> Iterator[str]:
    layers = INNER_LAYERS[folder]
    layer = "".join(path.parts[2:-1][:1])
    if layer not in layers:
        yield f"{path}: its folder is not in INNER_LAYERS"
    else:
        for used in re.findall(rf'^#include "{folder}/(?:(\w+)/)?[\w/]+\.h"', source, re.MULTILINE):
            if used not in layers[: layers.index(layer) + 1]:
                yield f"{path}: {folder}/{layer} may not use {folder}/{used}"


def escapes(source: str, folder: str) -> Iterator[str]:
    rules = {} if folder == "runtime" else RUNTIME_ONLY if folder == "cli" else RUNTIME_ONLY | RUNTIME_OR_CLI
    for number, line in enumerate(source.splitlines(), 1):
        for remedy, pattern in rules.items():
            if found := re.search(pattern, line.partition("//")[0]):
                yield f"{number}: {found[0].rstrip('(')} goes round the runtime; use {remedy}"


def violations() -> Iterator[str]:
    listed = re.findall(r"set\(TIDELINE_MODULES\s+([^)]*)\)", (ROOT / "CMakeLists.txt").read_text())
    rank = {name: index for index, name in enumerate(listed[0].split())}
    for path in sorted((ROOT / "src").rglob("*")):
        if path.suffix not in (".h", ".cpp"):
            continue
        shown = path.relative_to(ROOT)
        folder = shown.parts[1]
        if folder not in rank:
            yield f"{shown}: {folder} is not in TIDELINE_MODULES"
            continue
        yield from (f"{shown}:{escape}" for escape in escapes(path.read_text(), folder))
        if folder in INNER_LAYERS:
            yield from inner_violations(folder, shown, path.read_text())
        if folder != "cli" and re.search(r'data_dir_?(\(\))? / "', path.read_text()):
            yield f"{shown}: name what is in a data folder in log/data_folder.h"
        for header in PRIVATE_HEADERS:
            if not header.startswith(f"{folder}/") and f'#include "{header}"' in path.read_text():
                yield f"{shown}: {header} is private to its folder"
        for used in re.findall(r'^#include "([^"/]+)/', path.read_text(), re.MULTILINE):
            if used == ".." or rank.get(used, 0) > rank[folder]:
                yield f"{shown}: {folder} may not use {used}"


if __name__ == "__main__":
    sys.exit("\n".join(violations()) or 0)
