"""What befalls a local shard. Each fault ends with every node running."""

import contextlib
import shutil
import signal
import subprocess
import threading
import time

import psycopg
from harness import eventually, position


class Faults:
    ALL = ("diverge", "crash_all", "empty_disk", "freeze", "absence", "switchover", "kill", "restart", "rest")

    def __init__(self, run):
        self.run, self.shard, self.draw, self.names = run, run.shard, run.draw, list(run.nodes)

    def pause(self, most_s):
        time.sleep(self.draw.uniform(0, most_s * self.run.pace))

    def victim(self):
        return self.draw.choice([self.shard.primary(), self.draw.choice(self.names)])

    def end(self, *names):
        pids = [(self.shard.dir / f"{name}.pid").read_text().split()[0] for name in names]
        self.shard.kill(*names)
        eventually("the killed are gone", lambda: not any(map(holds_files, pids)))

    def start(self, name, had_data=True):
        """Now and then the node is killed again, in the middle of its recovery."""
        self.run.command("cluster", "start", name)
        while self.draw.random() < 0.3:
            self.pause(0.7)
            self.end(name)
            self.run.command("cluster", "start", name)
        self.run.settle()
        if rejoin := self.shard.node(name)["last_rejoin"]:
            self.run.note("rejoin", node=name, had_data=had_data, **rejoin)

    def keep(self, name, how):
        """For a restore to reuse."""
        kept = self.run.folder / f"kept-{how}"
        if not kept.exists() or self.draw.random() < 0.3:
            shutil.rmtree(kept, ignore_errors=True)
            copy_folder(self.shard.dir / name, kept)

    def kill(self):
        self.end(name := self.victim())
        self.keep(name, "killed")
        self.pause(1)
        self.start(name)

    def restart(self):
        self.run.command("cluster", "stop", name := self.victim())
        self.keep(name, "stopped")
        self.start(name)

    def crash_all(self):
        self.end(*self.names)
        for name in self.draw.sample(self.names, len(self.names)):
            self.run.command("cluster", "start", name)

    def freeze(self):
        self.shard.signal(name := self.victim(), signal.SIGSTOP)
        time.sleep(2)
        self.pause(3)
        self.shard.signal(name, signal.SIGCONT)

    def switchover(self):
        if standbys := self.shard.standbys():
            self.shard.run("switchover", "--to", self.draw.choice(standbys), check=False)

    def empty_disk(self):
        self.end(name := self.victim())
        shutil.rmtree(self.shard.dir / name)
        self.start(name, had_data=False)

    def absence(self):
        """Long enough that copying pages may beat replay. Meanwhile the others must keep its log."""
        self.end(name := self.victim())
        self.shard.primary(other_than=name)
        before = {node["name"]: node for node in self.shard.status()["nodes"] if node.get("log")}
        needed = max(position(node["flushed_lsn"] or "0/0") for node in before.values())
        self.pause(15)
        for node in self.shard.status()["nodes"]:
            if (
                node.get("log")
                and node["name"] in before
                and node["last_rejoin"] == before[node["name"]]["last_rejoin"]
            ):
                starts = [position(each["log"]["start_lsn"]) for each in (before[node["name"]], node)]
                self.run.note(
                    "log", node=node["name"], start_before=starts[0], start=starts[1], needed_from=needed
                )
        self.start(name)

    def rest(self):
        """Free pages become holes when the shard is idle."""
        self.run.writing.value = False
        sizes = []
        for _ in range(round(12 * self.run.pace)):
            sizes.append(sum(node.get("data_bytes") or 0 for node in self.shard.status()["nodes"]))
            time.sleep(0.5)
        self.run.note("holes", bytes=max(sizes) - sizes[-1])
        self.run.writing.value = True

    def diverge(self):
        """With the others frozen, the primary spoils more pages than its cache holds, and dies."""
        primary = self.shard.primary()
        others = [name for name in self.names if name != primary]
        frozen = threading.Event()

        def spoil():
            with contextlib.suppress(psycopg.Error), psycopg.connect(self.run.nodes[primary]) as db:
                try:
                    db.execute("SELECT 1")
                    frozen.wait()
                    db.execute("""UPDATE promise.cells SET total = -7, pad = repeat(md5(pad), 12)
                        WHERE id IN (SELECT id FROM promise.cells FOR UPDATE SKIP LOCKED)""")
                finally:
                    db.close()

        spoiler = threading.Thread(target=spoil)
        spoiler.start()
        time.sleep(0.3)
        for name in others:
            self.shard.signal(name, signal.SIGSTOP)
        frozen.set()
        time.sleep(1)
        self.pause(3)
        self.end(primary)
        for name in others:
            self.shard.signal(name, signal.SIGCONT)
        spoiler.join()
        self.shard.primary(other_than=primary)
        self.keep(primary, "diverged")
        self.pause(3)
        self.start(primary)


def copy_folder(source, copy):
    subprocess.run(["cp", "-a", source, copy], check=True)  # It keeps holes.


def holds_files(pid):
    """A process keeps its files until its last thread has gone."""
    try:
        with open(f"/proc/{pid}/status") as file:
            status = file.read()
    except OSError:
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status
