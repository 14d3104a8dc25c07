"""Open bugs of a node's copy that is started by mistake."""

import contextlib
import time

import harness
import psycopg
from known_issues import known_issue, shows_the_bug


@known_issue("a copy of a single node leads after that has crashed with writes that were not archived")
def test_a_copy_of_a_crashed_single_node_does_not_lead(lone_node, spawn):
    port, conninfo = harness.free_ports(), lone_node.conninfo()
    lone_node.sql("CREATE TABLE payments (id int)")
    lone_node.await_archive()
    lone_node.snapshot("n1", "copy")
    (lone_node.dir / "repo").rename(lone_node.dir / "disk")
    lone_node.sql("INSERT INTO payments VALUES (1)")
    lone_node.kill("n1")
    (lone_node.dir / "disk").rename(lone_node.dir / "repo")
    listen = [f"{kind}_listen=127.0.0.1:{port + i}" for i, kind in enumerate(["client", "peer", "admin"])]
    flags = harness.set_flags([f"data_dir={lone_node.dir / 'copy'}", *listen])
    spawn("copy", harness.PROGRAM, "serve", "--config", lone_node.dir / "n1.toml", *flags)
    payments, gives_up = None, time.monotonic() + 30
    while payments is None and time.monotonic() < gives_up:
        time.sleep(0.1)
        with contextlib.suppress(psycopg.OperationalError):
            payments = harness.sql(f"{conninfo} host=127.0.0.1 port={port}", "SELECT id FROM payments")
    with shows_the_bug():
        assert payments in (None, [(1,)])
