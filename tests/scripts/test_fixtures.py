"""What the tests' own fixtures promise."""

import os
import subprocess
import sys

from harness import ROOT

SOME_TESTS = """
import pytest
def test_passes(folder): (folder / "data").write_text("sound")
@pytest.mark.xfail
def test_is_known(folder): assert False
def test_fails(folder):
    (folder / "data").write_text("evidence")
    assert False
"""


def test_only_a_failed_test_keeps_its_files(tmp_path):
    (tmp_path / "test_some.py").write_text(SOME_TESTS)
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    settings = {"TMPDIR": str(scratch), "PYTHONPATH": f"{ROOT}:{ROOT}/tests:{ROOT}/tests/support"}
    command = [sys.executable, "-m", "pytest", "-p", "conftest", "test_some.py"]
    done = subprocess.run(command, cwd=tmp_path, env=os.environ | settings, capture_output=True, text=True)
    (kept,) = scratch.iterdir()
    assert f"kept in {kept}" in done.stdout
    assert (kept / "test").read_text() == "test_some.py::test_fails\n"
    assert (kept / "folder/data").read_text() == "evidence"
