"""The linter's check for a type that is defined twice."""

import subprocess
import sys

import pytest
from harness import ROOT


def complaints(folder, second):
    (folder / "first.h").write_text("namespace a::b {\nstruct Node {};\n}  // namespace a::b\n")
    (folder / "second.cpp").write_text(f"namespace a {{\nnamespace b {{\n{second}\n}}  // namespace b\n")
    done = subprocess.run([sys.executable, ROOT / "scripts/check_types.py", folder], capture_output=True)
    assert done.returncode == bool(done.stderr)
    return done.stderr.decode()


@pytest.mark.parametrize(
    "second",
    [
        "struct Node {};",
        "enum class Node : int {};",
        'class CAPABILITY("mutex") [[nodiscard]] Node final\n    : public Base<int> {};',
        "template <class T>\nunion Node {};",
        "namespace {\n}  // namespace\nclass Node {};",
    ],
)
def test_a_second_definition_is_refused(tmp_path, second):
    assert complaints(tmp_path, second).startswith(f"a::b::Node is defined in {tmp_path}/first.h:2 and ")


@pytest.mark.parametrize(
    "second",
    [
        "struct Node;",
        "struct Node make() {}",
        "struct Tree {\n  struct Node {};\n};",
        "struct Tree::Node {};",
        "namespace {\nstruct Node {};\n}  // namespace",
        "namespace c {\nstruct Node {};\n}  // namespace c",
    ],
)
def test_other_uses_of_the_name_pass(tmp_path, second):
    assert not complaints(tmp_path, second)
