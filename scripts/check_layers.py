"""Checks that each folder under src/ includes only itself and the folders before it in CMakeLists.txt."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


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
        for used in re.findall(r'^#include "([^"/]+)/', path.read_text(), re.MULTILINE):
            if used == ".." or rank.get(used, 0) > rank[folder]:
                yield f"{shown}: {folder} may not use {used}"


if __name__ == "__main__":
    sys.exit("\n".join(violations()) or 0)
