"""scripts/tidy.py saves time, and must lose no finding by that. It runs here on a small project."""

import os
import re
import shutil
import subprocess
import sys

import pytest
from harness import ROOT, require_tool

pytestmark = pytest.mark.xdist_group("tidy")

PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(small CXX)
set(CMAKE_CXX_STANDARD 23)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
add_library(small src/a.cpp)
add_subdirectory(scripts/lint_plugin)
"""
HEADER = "inline int* none() { return 0; }  // NOLINT\n#ifdef MORE\nint* more = 0;\n#endif\n"
SOURCE = '#include "a.h"\nint* some(int count) { return count > 7 ? none() : nullptr; }\n'
FAULTY_HEADER = """
#include <string>
int in_header() { return 1; }  // misc-definitions-in-headers
template <typename T>
T moved(T value) {
  T other = std::move(value);
  return other + value;  // bugprone-use-after-move
}
"""
FAULTS = """
#include <algorithm>
#include <memory>
#include <mutex>
#include <vector>
#include <vector>  // readability-duplicate-include
#include "a.h"
using std::mutex;  // misc-unused-using-decls
int __reserved;  // bugprone-reserved-identifier
struct Failure : std::exception {
  const char* what() const noexcept;  // modernize-use-override
};
int in_a_lambda(std::vector<std::string>& all) {
  std::remove(all.begin(), all.end(), "");  // bugprone-unused-return-value
  for (auto copied : all) (void)copied.size();  // performance-for-range-copy
  return std::ranges::count_if(all, [](const std::string& text) {
    return text.find("a") == 0;  // performance-faster-string-find
  });
}
int freed(bool flag) {
  auto owner = std::make_unique<int>(moved(std::string()).size());
  int* raw = owner.get();
  owner.reset();
  if (flag == flag) return 0;  // misc-redundant-expression
  return *raw;
}
int through_the_library() {
  int* raw = new int(1);
  std::unique_ptr<int>(raw).reset();
  return *raw;  // clang-analyzer-cplusplus.NewDelete
}
struct __attribute__((capability("mutex"))) Lock {};
struct Guarded {
  Lock lock;
  int value __attribute__((guarded_by(lock)));
  int read() { return value; }  // clang-diagnostic-thread-safety-analysis
};
"""
WRONG_NAMESPACE = "#include <mutex>\nclass mutex;  // bugprone-forward-declaration-namespace\n"


def make_project(path):
    require_tool("clang-tidy-19")
    shutil.copytree(ROOT / "scripts", path / "scripts")
    shutil.copy(ROOT / ".clang-tidy", path)
    (path / "src").mkdir()
    return path


@pytest.fixture(scope="module")
def configured(tmp_path_factory):
    return make_project(tmp_path_factory.mktemp("tidy") / "project")


def write(project, files):
    usual = {"CMakeLists.txt": PROJECT, "src/a.h": HEADER, "src/a.cpp": SOURCE}
    for name, text in (usual | {"src/.clang-tidy": "InheritParentConfig: true"} | files).items():
        (project / name).write_text(text)


def tidy(project, files):
    write(project, files)
    command = [sys.executable, project / "scripts/tidy.py", project / "src/a.cpp"]
    environment = os.environ | {"XDG_CACHE_HOME": str(project.parent / "cache")}
    return subprocess.run(command, capture_output=True, text=True, env=environment)


def findings(output):
    return set(re.findall(r"(a\.\w+):(\d+):\d+: error: .* \[([\w.-]+)", output))


@pytest.mark.parametrize("source", [FAULTS, WRONG_NAMESPACE], ids=["many", "namespace"])
def test_it_finds_what_plain_clang_tidy_finds(configured, source):
    files = {"src/a.cpp": source} | ({"src/a.h": FAULTY_HEADER} if "a.h" in source else {})
    done = tidy(configured, files)
    plain = subprocess.getoutput(f"clang-tidy-19 -p {configured}/build-lint {configured}/src/a.cpp")
    assert done.returncode == 1 and findings(done.stdout) == findings(plain)
    planted = set(re.findall(r"// (\S+)", "".join(files.values())))
    assert planted <= {check for _, _, check in findings(done.stdout)}


@pytest.mark.parametrize(
    "change",
    [
        {"src/a.cpp": SOURCE.replace("nullptr", "0")},
        {"src/a.h": HEADER.replace("NOLINT", "")},
        {"src/.clang-tidy": "InheritParentConfig: true\nChecks: readability-magic-numbers"},
        {"CMakeLists.txt": PROJECT + "target_compile_definitions(small PRIVATE MORE)"},
        {"src/a.cpp": '#include "missing.h"'},
    ],
    ids=["source", "comment", "settings", "flags", "missing"],
)
def test_a_pass_holds_until_something_changes_and_a_finding_is_never_kept(configured, change):
    assert tidy(configured, {}).returncode == 0
    assert "checked 0 files; 1 had passed" in tidy(configured, {}).stdout
    for _ in range(2):
        done = tidy(configured, change)
        assert done.returncode == 1 and findings(done.stdout), done


def test_a_clone_in_another_folder_shares_the_passes(configured):
    assert tidy(configured, {}).returncode == 0
    assert "checked 0 files; 1 had passed" in tidy(make_project(configured.parent / "clone"), {}).stdout
