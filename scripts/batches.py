"""Joins C++ files into batches, so that their common headers are read once. See cmake/batches.cmake.

    batches.py write FOLDER SOURCE...   Writes batches into FOLDER, and prints what to compile.
    batches.py compile COMMAND...       Runs a compiler. A batch that fails is compiled in parts.

A file never follows one whose private names it mentions, since its calls could reach the wrong function.
Any other clash stops the compiler, and then costs only time. So no choice of names can break a build.
"""

import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MOST_FILES, MOST_BYTES = 16, 100_000  # Larger batches gain little, and need more memory.
PARTS_AT_ONCE = 4  # Or the whole build would wait for a batch that has failed.
SUFFIX = ".batch.cpp"
NOT_CODE = re.compile(
    r'//[^\n]*|/\*.*?\*/|R"(\w*)\(.*?\)\1"|"(?:\\.|[^"\\\n])*"|\b\d[\w\']*|\'(?:\\.|[^\'\\\n])+\'|^#include[^\n]*',
    re.DOTALL | re.MULTILINE,
)
# These change the meaning of code that never names them, or decide what the linker takes from a library.
FAR_REACHING = re.compile(
    r'^# *(define|undef|pragma (?!GCC unroll))|^extern "C"|^template <>'
    r"|^[^\s/][^(\n]*(?<!::)\boperator\b",
    re.MULTILINE,
)
KEYWORDS = {"bool", "catch", "char", "double", "int", "try", "void"}  # Those that can pass for a name.
BEGINS_PRIVATE = "static const constexpr inline template using namespace struct class enum".split()


def declarations(code: str) -> Iterator[tuple[str, bool]]:
    """What stands directly in a namespace, with its brackets emptied, and whether that has no name."""
    unnamed: list[bool] = []
    text, depth = "", 0
    for piece in re.split(r"([(){};])", code):
        if piece == "{" and depth == 0 and (opened := re.search(r"\bnamespace\s*([\w:]*)\s*$", text)):
            unnamed.append(not opened[1])
            text = ""
        elif piece == "}" and depth == 0:
            del unnamed[-1:]
        else:
            depth -= piece in (")", "}")
            if depth == 0 or re.match(r"\s*enum (?!class)", text):  # Its values are names too.
                text += piece
            depth += piece in ("(", "{")
            if depth == 0 and piece in (";", "}"):
                yield " ".join(text.split()), any(unnamed)
                text = ""


def declared_names(declaration: str) -> set[str]:
    """It may give too many, which only makes a batch smaller."""
    if re.match(r"using [\w:]+;", declaration):
        return {re.findall(r"\w+", declaration)[-1]}
    bare, count = re.subn(
        r"\[\[.*?\]\]|\b[A-Z_]{2,}\(\)| : [^{]*|\bfinal\b|\bconst\b|\bnoexcept\b", "", declaration
    )
    while count:
        bare, count = re.subn(r"<[^<>]*>", " ", bare)
    return set(re.findall(r"(?<![\w:])(\w+) *[({=;,\[}]", re.sub(r"=[^,]*", "=", bare)))


class Source:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.text = path.read_text()
        self.stands_alone = bool(FAR_REACHING.search(self.text))
        self.opens = set(re.findall(r"(?m)^using (?:enum|namespace) (?!std::\w+_literals)(.*);", self.text))
        code = NOT_CODE.sub(" ", self.text).replace("using ::", "using ")
        self.mentions = set(re.findall(r"(?<![\w.])(?<!->)(?<!std::)\w+", code)) - KEYWORDS
        self.private = {
            declaration: declared_names(declaration)
            for declaration, unnamed in declarations(code)
            if unnamed or declaration.partition(" ")[0] in BEGINS_PRIVATE
        }

    def may_follow(self, other: "Source") -> bool:
        if self.stands_alone or other.stands_alone or not other.opens <= self.opens:
            return False
        return self.path.parent == other.path.parent and not any(
            names & self.mentions and not (declaration.startswith("using ") and declaration in self.private)
            for declaration, names in other.private.items()
        )


def choose_batches(paths: list[Path]) -> list[list[Source]]:
    """A batch stays within one folder, so that a change elsewhere leaves it as ccache knows it."""
    batches: list[list[Source]] = []
    for source in map(Source, sorted(paths)):
        for batch in batches:
            size = sum(len(each.text) for each in (*batch, source))
            if len(batch) == MOST_FILES or size > MOST_BYTES:
                continue
            if all(map(source.may_follow, batch)):
                batch.append(source)
                break
            if all(each.may_follow(source) for each in batch):
                batch.insert(0, source)
                break
        else:
            batches.append([source])
    return batches


def join(batch: Path, sources: list[str], build: Path) -> None:
    """A batch holds copies, since compilers report some unused names only outside an #include."""
    text = "".join(f'#line 1 "{source}"\n{(build / source).read_text()}\n' for source in sources)
    if not batch.exists() or batch.read_text() != text:
        batch.write_text(text)


def write(folder: Path, paths: list[Path]) -> Iterator[Path]:
    build = folder.parent.parent.resolve()  # Where the compiler runs.
    folder.mkdir(parents=True, exist_ok=True)
    for batch in choose_batches(paths):
        first = batch[0].path
        if len(batch) == 1:
            yield first
            continue
        name = "-".join(first.with_suffix("").relative_to(os.path.commonpath(paths)).parts)
        path = folder / (name + SUFFIX)
        join(path, [os.path.relpath(each.path, build) for each in batch], build)
        yield path


def compile_parts(command: list[str], sources: list[str]) -> int:
    """Makes the batch's object, and its list of headers, from those of its parts."""
    output, listing = (command[command.index(flag) + 1] for flag in ("-o", "-MF"))

    def compile_part(source: str, part: Path) -> int:
        words = command[:-1]
        words[words.index("-o") + 1], words[words.index("-MF") + 1] = str(part), f"{part}.d"
        return compile_file([*words, source])

    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(PARTS_AT_ONCE) as pool:
        parts = [Path(scratch, f"{number}.o") for number in range(len(sources))]
        if any(list(pool.map(compile_part, sources, parts))):
            return 1
        headers = [Path(f"{part}.d").read_text().partition(":")[2].strip() for part in parts]
        Path(listing).write_text(f"{output}: {command[-1]} {' '.join(headers)}\n")
        return subprocess.call(["ld", "-r", "-o", output, *parts])


def compile_file(command: list[str]) -> int:
    if not command[-1].endswith(SUFFIX):
        return subprocess.call(command)
    sources = re.findall(r'(?m)^#line 1 "(.*)"$', Path(command[-1]).read_text())
    with_neighbours = [*command[:-1], "-iquote", os.path.dirname(sources[0]), command[-1]]
    done = subprocess.run(with_neighbours, stderr=subprocess.PIPE, text=True, errors="replace")
    if done.returncode == 0:
        sys.stderr.write(done.stderr)
        return 0
    blamed = [source for source in sources if f"{source}:" in done.stderr]
    if 0 < len(blamed) < len(sources) - 1:
        rest = command[-1].removesuffix(SUFFIX) + "-rest" + SUFFIX
        join(Path(rest), [source for source in sources if source not in blamed], Path())
        sources = [rest, *blamed]
    if (status := compile_parts(command, sources)) == 0:
        clash = re.search(r"(.*) error: (.*)", done.stderr)
        print(f"{command[-1]} was compiled in {len(sources)} parts.", *(clash.groups() if clash else ()))
    return status


if __name__ == "__main__":
    verb, *rest = sys.argv[1:]
    if verb == "compile":
        sys.exit(compile_file(rest))
    print(*write(Path(rest[0]), [Path(name).resolve() for name in rest[1:]]), sep=";", end="")
