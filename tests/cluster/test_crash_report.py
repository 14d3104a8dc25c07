"""A node that crashes says where."""

import ctypes
import re
import signal
import subprocess

import harness
from harness import eventually


def test_a_crash_is_logged_with_addresses_that_name_functions(lone_node):
    pid = lone_node.pid("n1")
    # To the main thread, since the kernel may give a signal for the process to any thread.
    assert ctypes.CDLL(None).tgkill(pid, pid, signal.SIGSEGV) == 0
    lone_node.await_state("n1", "down")
    report = re.compile(r'event=crash message="signal 11 in \S+ at (.*)"')
    addresses = eventually("the report", lambda: report.search((lone_node.dir / "n1.log").read_text()))[1]
    named = subprocess.check_output(["addr2line", "-Cfie", harness.PROGRAM, *addresses.split()], text=True)
    assert "run_program" in named
