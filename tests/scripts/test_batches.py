"""Compiling in batches changes neither what a program does nor whether it builds."""

import subprocess

import pytest
from harness import ROOT, require_tool

PROJECT = f"""
cmake_minimum_required(VERSION 3.25)
project(small CXX)
set(CMAKE_CXX_STANDARD 23)
add_compile_options(-Wall -Werror)
include({ROOT}/cmake/batches.cmake)
add_executable(small a.cpp b.cpp main.cpp)
"""
MAIN = '#include <cstdio>\nint a();\nint b();\nint main() { std::printf("%d %d", a(), b()); }\n'


def build(folder, files, compiler="c++"):
    for name, text in ({"CMakeLists.txt": PROJECT, "main.cpp": MAIN} | files).items():
        if not (folder / name).exists() or name in files:
            (folder / name).write_text(text + "\n")
    command = f"test -e build || CXX={compiler} cmake -G Ninja -B build; ninja -C build && build/small"
    return subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True).stdout


def private(text):
    return f"namespace {{\n{text}\n}}  // namespace\n"


def test_files_without_clashes_compile_once_and_an_edit_is_seen(tmp_path):
    files = {"a.cpp": '#include "a.h"\nint a() { return kOne; }', "b.cpp": "int b() { return 2; }"}
    output = build(tmp_path, files | {"a.h": "constexpr int kOne = 1;"})
    assert output.endswith("1 2") and output.count("Building") == 1 and "parts" not in output
    assert build(tmp_path, {"b.cpp": "int b() { return 3; }"}).endswith("1 3")
    assert build(tmp_path, {"a.h": "constexpr int kOne = 4;"}).endswith("4 3")


@pytest.mark.parametrize(
    "first",
    [
        private("int pick(int) { return 1; }") + "int a() { return pick(0); }",
        private("template <class T>\n[[nodiscard]] T pick(T) noexcept { return 1; }")
        + "int a() { return pick(0); }",
        "static int pick(int) { return 1; }\nint a() { return pick(0); }",
        "namespace n {\ninline int pick(int) { return 1; }\n}\nusing namespace n;\n"
        "int a() { return pick(0); }",
        "#define pick(x) 1\nint a() { return pick(0); }",
    ],
    ids=["function", "template", "static", "using", "macro"],
)
def test_a_call_never_reaches_another_files_private_function(tmp_path, first):
    second = '#include "b.h"\nint b() { return pick(0); }'
    header = "inline int (pick)(long) { return 2; }"
    assert build(tmp_path, {"a.cpp": first, "b.cpp": second, "b.h": header}).endswith("1 2")


def test_a_clash_that_only_the_compiler_sees_costs_only_time(tmp_path):
    files = {"a.cpp": '#include "a.h"\nint a() { return kLimit; }', "a.h": "constexpr int kLimit = 1;"}
    files |= {"b.cpp": '#include "b.h"\nint b() { return kLimit; }', "b.h": "constexpr int kLimit = 2;"}
    files |= {"c.cpp": "int c() { return 3; }", "CMakeLists.txt": PROJECT.replace("b.cpp", "b.cpp c.cpp")}
    output = build(tmp_path, files)
    assert output.endswith("1 2") and "compiled in 3 parts" in output
    assert "no work to do" in build(tmp_path, {})
    assert build(tmp_path, {"a.h": "constexpr int kLimit = 3;"}).endswith("3 2")


def test_a_warning_still_fails_the_build_and_names_its_place(tmp_path):
    files = {
        "a.cpp": "int a() { return 1; }",
        "b.cpp": private("const int kUnused = 1;") + "int b() { return 2; }",
    }
    assert "b.cpp:2:11: error: unused variable 'kUnused'" in build(
        tmp_path, files, require_tool("clang++-19")
    )
