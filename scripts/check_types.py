"""Checks that no two C++ files in the given folders define a type of the same name in the same namespace.

The linker would silently give both types one destructor. This relies on the layout that clang-format keeps:
only what belongs directly to a namespace begins in the first column.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

ATTRIBUTE = r"\[\[[^\]]*\]\]|\w+\([^)]*\)|[A-Z]+_[A-Z_]+"
LANDMARK = re.compile(
    r"^(?:inline )?namespace (?P<opened>[\w:]*) ?\{$"
    r"|^(?P<closed>\} +// namespace)"
    rf"|^(?:template <.*> )?(?:class|struct|union|enum(?: class| struct)?)(?:\s+(?:{ATTRIBUTE}))*"
    r"\s+(?P<type>\w+(?:::\w+)*(?:<[^{;]*?>)?)(?:\s+final)?\s*(?::\s[^{;]*)?\{",
    re.MULTILINE,
)


def definitions(path: Path) -> Iterator[tuple[str, int]]:
    """The full name and the line of each type that the linker sees."""
    source = path.read_text()
    namespaces: list[str] = []
    for found in LANDMARK.finditer(source):
        if found["opened"] is not None:
            namespaces.append(found["opened"])
        elif found["closed"]:
            del namespaces[-1:]
        elif all(namespaces):  # A namespace without a name is the file's own.
            yield "::".join([*namespaces, found["type"]]), source.count("\n", 0, found.start()) + 1


def violations(paths: list[Path]) -> Iterator[str]:
    places: dict[str, dict[Path, int]] = defaultdict(dict)
    for path in paths:
        for name, line in definitions(path):
            places[name][path] = line
    for name, lines in sorted(places.items()):
        if len(lines) > 1:
            shown = " and ".join(f"{path}:{line}" for path, line in lines.items())
            yield f"{name} is defined in {shown}; rename one, or put it in a namespace without a name"


if __name__ == "__main__":
    files = [path for folder in sys.argv[1:] for path in sorted(Path(folder).rglob("*"))]
    sys.exit("\n".join(violations([path for path in files if path.suffix in (".h", ".cpp")])) or 0)
