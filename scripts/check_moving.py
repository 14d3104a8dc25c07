"""Checks that src/sql/session/moving_members.txt names every member of a session, and no other.

State that nobody has thought of would vanish in silence when a gateway moves the session.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LIST = Path("src/sql/session/moving_members.txt")
FATES = ("moves", "ties", "transaction", "anew")


def without_nested(text: str, opening: str, closing: str, stand_in: str) -> str:
    pattern = f"{re.escape(opening)}[^{re.escape(opening + closing)}]*{re.escape(closing)}"
    while (shorter := re.sub(pattern, stand_in, text)) != text:
        text = shorter
    return text


def members(header: Path, name: str) -> set[str]:
    source = re.sub(r"//.*", "", header.read_text())
    (body,) = re.findall(rf"^class {name}\b[^;{{]*{{(.*?)^}};", source, re.DOTALL | re.MULTILINE)
    found = set()
    for statement in without_nested(body, "{", "}", ";").split(";"):
        declared = without_nested(statement, "<", ">", " ").partition("=")[0]
        words = re.findall(r"\w+", re.sub(r"\b(public|private):", "", declared))
        is_type = words[:1] in (["class"], ["struct"], ["enum"], ["using"], ["static"], ["friend"])
        if len(words) > 1 and "(" not in declared and "operator" not in words and not is_type:
            found.add(words[-1])
    return found


def complaints() -> Iterator[str]:
    for section in (ROOT / LIST).read_text().split("\n[")[1:]:
        title, *lines = section.splitlines()
        name, header = title.rstrip("]").split(" in ")
        listed = set()
        for line in filter(None, lines):
            fate, _, names = line.partition(":")
            if fate not in FATES:
                yield f"{LIST}: {fate} is none of {', '.join(FATES)}"
            listed |= set(names.split())
        present = members(ROOT / "src" / header, name)
        yield from (f"{LIST}: say what a move does with {name}::{each}" for each in sorted(present - listed))
        yield from (f"{LIST}: {name} has no member {each}" for each in sorted(listed - present))


if __name__ == "__main__":
    sys.exit("\n".join(complaints()) or 0)
