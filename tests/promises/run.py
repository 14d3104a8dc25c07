"""One run: clients, faults and backups, then restores. It gives the record."""

import contextlib
import itertools
import json
import multiprocessing
import random
import re
import shutil
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import PATIENCE_S, PROGRAM, LocalShard, connect, position

from . import clients
from .clients import now
from .faults import Faults, copy_folder
from .model import WRITERS

PATHS_IN_LOGS = {
    "elections": r"elected on timeline",
    "rewinds": r"rewind\.done",
    "rewinds that copied pages": r"copied [1-9]\d* pages",
    "catch-ups by pages": r"follow\.copied_pages",
    "meshes": r"the links are full",
    "flow limits": r"flow\.limited",
    "mendings": r"pages\.mending",
}


class Run:
    def __init__(self, shard, folder, seed, cells_each, pace=1.0):
        """`pace` scales the pauses within faults."""
        self.shard, self.folder, self.seed, self.cells_each, self.pace = shard, folder, seed, cells_each, pace
        self.draw, self.events, self.targets = random.Random(seed), [], []
        self.nodes = {node["name"]: node["conninfo"] for node in shard.status()["nodes"]}
        self.stopping, self.writing = (
            multiprocessing.RawValue("b", False),
            multiprocessing.RawValue("b", True),
        )

    def note(self, kind, **fields):
        self.events.append({"kind": kind, "at": now(), **fields})

    def command(self, *words):
        """One that must succeed."""
        done = self.shard.run(*words, check=False)
        self.note("command", words=list(map(str, words)), code=done.returncode, said=done.stderr[-2000:])
        return done.returncode == 0

    def settle(self):
        if not self.command("status", "--wait", f"{PATIENCE_S}s"):
            raise AssertionError(f"not all nodes serve:\n{self.shard.run('status', check=False).stdout}")

    def start_clients(self):
        def given(name, nodes=self.nodes):
            return (
                nodes,
                self.cells_each,
                self.seed,
                self.folder / f"{name}.client",
                self.stopping,
                self.writing,
            )

        crowd = [clients.Writer(number, *given(f"writer{number}")) for number in range(WRITERS)]
        crowd += [clients.Reader(*given(name, {name: conninfo})) for name, conninfo in self.nodes.items()]
        crowd += [clients.Guest(*given(f"guest{number}")) for number in range(2)]
        processes = [multiprocessing.get_context("fork").Process(target=client.run) for client in crowd]
        for process in processes:
            process.start()
        return processes

    def mark(self, draw, *words):
        """Takes a backup or names a restore point. A fault may make either fail."""
        sent, done = now(), self.shard.run(*words, "--json", check=False, timeout=900)
        if done.returncode == 0:
            made = json.loads(done.stdout)
            if "id" in made and "end_lsn" not in made:
                return
            target = {"sent": sent, "ended": now(), "target": made.get("end_lsn") or made["lsn"]}
            self.targets.append(target | {"backup": made.get("id"), "sort": made.get("kind", "point")})

    def back_up(self, gap_s):
        draw = random.Random(self.seed)
        for turn in itertools.count():
            source = draw.choice([[], ["--from", draw.choice(list(self.nodes))]])
            self.mark(draw, "backup", "create", *source, *["--incremental"] * (turn % 4 > 0))
            time.sleep(draw.uniform(0, gap_s))
            self.mark(draw, "restore-point", f"point{turn}")
            if self.stopping.value and {"full", "incremental"} <= {target["sort"] for target in self.targets}:
                return
            assert turn < 10_000, "backups keep failing"

    def load(self, seconds, faults, backup_gap_s):
        """Goes on for that long, and until each of the faults has had a turn."""
        with connect(self.shard.conninfo(), autocommit=True) as connection:
            clients.create(connection, self.cells_each)
        self.shard.await_replay()
        processes, end, player = self.start_clients(), now() + seconds, Faults(self)
        with ThreadPoolExecutor() as pool:
            backups = pool.submit(self.back_up, backup_gap_s) if backup_gap_s else None
            try:
                for turn in itertools.count():
                    time.sleep(0.5 + self.draw.uniform(0, 3 * self.pace))
                    if now() > end and turn >= len(faults):
                        break
                    if faults:
                        name = faults[turn] if turn < len(faults) else self.draw.choice(faults)
                        self.note("fault", name=name)
                        getattr(player, name)()
                        self.settle()
            except BaseException:
                self.targets += [{"sort": "full"}, {"sort": "incremental"}]
                raise
            finally:
                self.stopping.value = True
                for process in processes:
                    process.join()
            if backups:
                backups.result()
        assert not any(process.exitcode for process in processes), "a client crashed"
        for path in self.folder.glob("*.client"):
            self.events += map(json.loads, path.read_text().splitlines())

    def look_at(self, conninfo, **fields):
        with connect(conninfo, autocommit=True) as connection:
            self.events.append(
                json.loads(json.dumps(clients.whole_snapshot(connection, self.cells_each) | fields))
            )
        return self.events[-1]

    def read_all_nodes(self):
        self.settle()
        final = self.look_at(self.shard.conninfo(), node=self.shard.primary())
        self.note("final", entries=final["entries"], cells_each=self.cells_each)
        self.shard.await_replay()
        for name, conninfo in self.nodes.items():
            self.look_at(conninfo, node=name, fresh=True)
        self.command("compare")

    def cut_short(self, data, *words):
        """Kills a restore, mostly just after it has noted some progress. Says whether it left such a note."""
        notes = data / "pages/restored"

        def progress():
            with contextlib.suppress(FileNotFoundError):
                return notes.read_bytes()

        before, line = progress(), list(map(str, [PROGRAM, *words, *self.shard.flags]))
        with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as restore:
            if self.draw.random() < 0.7:
                while restore.poll() is None and progress() == before:
                    time.sleep(0.002)
            time.sleep(2 ** self.draw.uniform(-9, -2))
            restore.kill()
        return notes.exists()

    def restore(self, target, backup, first=None):
        """Restores in bursts that are killed, and reads the result.

        With `first`, it reuses a folder: that of a node, or one restored to that other target.
        """
        copy = LocalShard(self.folder / "copy").up(standbys=0)
        copy.down()
        data = copy.dir / "n1"
        for made in (data, copy.dir / "etcd", copy.dir / "repo"):
            shutil.rmtree(made)
        (copy.dir / "shard.id").unlink()
        words = ["restore", "--into", data, "--set", "cache_size=16MiB"]
        if isinstance(first, Path):
            copy_folder(first, data)
            words += ["--accept-data-loss"]
        elif first:
            self.command(*words, "--to-lsn", first["target"])
        words += ["--to-lsn", target["target"], *["--backup", backup] * bool(backup)]
        words += ["--reuse"] * bool(first)
        resumed = sum(self.cut_short(data, *words) for _ in range(self.draw.randrange(3)))
        if not self.command(*words) and not first and "--reuse" in self.events[-1]["said"]:
            assert not (data / "pages/restored").exists(), "a restore did not carry on"
            self.events.pop()  # A kill came after the end, and a finished folder is rightly refused.
        try:
            copy.run("cluster", "up")
            how = {"resumed": resumed, "reused": str(first or ""), "used": backup}
            self.look_at(copy.conninfo(), **target, **how, node=f"restore {len(self.events)}")
            copy.run("compare")  # It reads the free pages too.
        finally:
            copy.down()
        shutil.rmtree(copy.dir)

    def restore_some(self, count):
        self.shard.await_archive()
        backups = [target for target in self.targets if target["backup"]]
        increments = [target for target in backups if target["sort"] == "incremental"]
        chosen = [increments[-1], *self.draw.choices(self.targets, k=count)]
        firsts = [None, self.draw.choice(self.targets), *sorted(self.folder.glob("kept-*")) * 2]
        for target in chosen[: (count + 1) // 2]:
            self.restore(target, target["backup"])
            older = [
                each["backup"] for each in backups if position(each["target"]) <= position(target["target"])
            ]
            self.restore(target, self.draw.choice(older or [None]), self.draw.choice(firsts))
        self.command("backup", "verify", "--work-dir", self.folder)


def tally(events, logs=""):
    """How often each path ran."""
    counts = Counter({path: len(re.findall(pattern, logs)) for path, pattern in PATHS_IN_LOGS.items()})
    for event in events:
        kind = event["kind"]
        detail = next(
            (event[key] for key in ("outcome", "name", "method", "code", "sort") if key in event), ""
        )
        counts[f"{kind} {detail or ''}".strip()] += 1
        counts["restores resumed"] += event.get("resumed", 0)
        counts["restores reused"] += bool(event.get("reused"))
        counts["restores that kept pages"] += "which the folder had" in event.get("said", "")
        counts["MiB of holes"] += event["bytes"] >> 20 if kind == "holes" else 0
    return dict(sorted(counts.items()))
