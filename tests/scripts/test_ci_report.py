""".ci/run ends with what failed. It runs here on a stand-in for the project, with the real test runners."""

import shutil
import subprocess
import sys

import pytest
from harness import ROOT

MAKEFILE = f"""
tools programs programs-address programs-thread plain-package:
sanitize-thread test-cpp test-unhurried test-disk:
lint:
\t@test ! -e broken || {{ echo 'a.cpp:1:1: error: unguarded'; seq 100; false; }}
sanitize-address:
\t@test ! -e broken || ctest --output-junit $(CURDIR)/build/results/$@.xml
test-memory:
\t@{sys.executable} -m pytest --junitxml build/results/$@.xml
"""
CPP_OUTPUT = """[ RUN      ] Log.Passes
[       OK ] Log.Passes (0 ms)
[ RUN      ] Log.Fails
log_test.cpp:7: Failure
[  FAILED  ] Log.Fails (0 ms)
[ RUN      ] Log.Crashes
ERROR: AddressSanitizer: heap-use-after-free
"""
PYTHON_TESTS = """
import os
def test_passes(): pass
def test_fails(): assert not os.path.exists("broken"), "a payment is gone"
"""


@pytest.fixture
def project(tmp_path):
    for name in (".ci/run", "scripts/failures.py", "scripts/jobs.sh"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        shutil.copy(ROOT / name, tmp_path / name)
    (tmp_path / "Makefile").write_text(MAKEFILE)
    (tmp_path / "output").write_text(CPP_OUTPUT)
    (tmp_path / "CTestTestfile.cmake").write_text('add_test(log/1 /bin/sh -c "cat output; seq 100; false")')
    (tmp_path / "test_books.py").write_text(PYTHON_TESTS)
    return tmp_path


def run_ci(project):
    return subprocess.run(["bash", project / ".ci/run"], capture_output=True, text=True)


def test_every_step_runs_and_the_end_names_each_failure_with_its_cause(project):
    (project / "broken").touch()
    done = run_ci(project)
    end = done.stdout.partition("All took")[2]
    assert done.returncode == 1
    assert sorted(line for line in end.splitlines() if line.startswith("FAILED")) == [
        "FAILED lint",
        "FAILED sanitize-address: log/1 Log.Crashes (never ended)",
        "FAILED sanitize-address: log/1 Log.Fails",
        "FAILED test-memory: test_books.py::test_fails",
    ]
    for cause in ("error: unguarded", "log_test.cpp:7", "heap-use-after-free", "a payment is gone"):
        assert cause in end


def test_an_earlier_runs_failure_is_forgotten(project):
    (project / "build/results").mkdir(parents=True)
    (project / "build/results/failed").write_text("lint\n")
    done = run_ci(project)
    assert done.returncode == 0 and "2 passed" in done.stdout, done


def test_a_failed_build_fails_the_run_and_its_tests_are_left_out(project):
    (project / "Makefile").write_text(MAKEFILE + "programs:\n\t@false\n")
    done = run_ci(project)
    assert done.returncode == 1 and "FAILED programs" in done.stdout
    assert "test-memory took" not in done.stdout and "sanitize-address took" in done.stdout
