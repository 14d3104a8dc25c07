"""Open bugs of `recover-etcd`."""

import os
import shutil
from unittest import mock

import harness
from harness import STEADY, eventually
from known_issues import known_issue, shows_the_bug
from unarchived_writes import TABLE, crash

from tests.cluster.test_last_writes import PAID, PAY


@known_issue("if no node is left out, notices that cannot be read count as none")
def test_a_recovery_takes_no_unread_notices_for_none(new_shard, run_dir):
    with mock.patch.dict(os.environ, {"TIDELINE_FAULTS": "archive.before_chunk=fail"}):
        shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.sql(TABLE)
    eventually("the repository takes writes", lambda: list(shard.dir.glob("repo/log/*")))
    eventually("n2 has the record", lambda: '"sync_set":["n2"]' in (shard.dir / "n2/shard.json").read_text())
    shard.run("cluster", "stop", "n2")
    shard.snapshot("n1", "older")
    harness.Shard("--config", shard.dir / "n1.toml").run("node", "remove", "n2", "--accept-one-copy")
    paid = shard.sql(PAY, node="n1")
    crash(shard, "n1")
    shard.run("cluster", "stop", "etcd")
    for lost in (run_dir, shard.dir / "n1", shard.dir / "etcd"):
        shutil.rmtree(lost)
    (shard.dir / "older").rename(shard.dir / "n1")
    notices = shard.dir / "repo/notices"
    notices.rename(shard.dir / "notices")
    notices.symlink_to(notices)  # So that only this listing fails.
    for name in ("etcd", "n1", "n2"):
        shard.run("cluster", "start", name, check=False)
    for name in ("n1", "n2"):
        shard.await_state(name, "catching_up")
    if shard.heard("recover-etcd").returncode == 0:
        kept = shard.sql(PAID, node=shard.primary())
        with shows_the_bug():
            assert kept == paid
