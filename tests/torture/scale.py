"""The three failures that only bite at scale. Each is a trial, with the usual clients and checks."""

import contextlib
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from bench.tools import peak_memory

from .backups import Backups
from .clients import connect
from .driver import Driver
from .episodes import bring_back
from .ledger import BALLAST_ROWS
from .litter import littering
from .record import position
from .shard import Stuck
from .trial import Plan, Trial, conclude, local_trial
from .verdict import Verdict

MIB = 2**20
NO_OWN_CHECKPOINTS = ["redo_distance=64GiB", "redo_time=1h"]
ROWS_A_PAGE = 4  # At most, of rows this wide:
ROW_BYTES = 1760
WRITERS = 8


def expect(trial: Trial, holds: object, what: str) -> None:
    if not holds:
        trial.shard.recorder.add("unmet", what=what)


def value(conninfo: str, query: str) -> int:
    with contextlib.closing(connect(conninfo)) as connection:
        [(result,)] = connection.execute(query)
    return int(result)


def primary_facts(trial: Trial) -> dict:
    status = trial.shard.require("status", "--json").json()
    return next(node for node in status["nodes"] if node["state"] == "primary")


def page_file_bytes(node: dict) -> int:
    """Their length. `data_bytes` is the space that they take, which falls when a table is dropped."""
    return sum(file.stat().st_size for file in Path(node["data_dir"]).glob("pages/*.pages"))


def extend_page_files(trial: Trial, node: dict, backup: Future) -> int:
    """By how much they grew while the backup ran. They grow in steps, which the load alone may not reach."""
    while not backup.done() and not trial.shard.require("backup", "list", "--json").json():
        time.sleep(0.05)
    before = length = page_file_bytes(node)
    with contextlib.closing(connect(node["conninfo"])) as connection:
        connection.execute("CREATE TABLE filler (padding text)")
        while not backup.done():
            if (length := page_file_bytes(node)) == before:
                connection.execute("INSERT INTO filler SELECT repeat('x', 900) FROM generate_series(1, 2000)")
            else:
                time.sleep(0.05)
    return length - before


def slow_checkpoint(plan: Plan) -> Verdict:
    """One backup spans a slow checkpoint, and a second starts from the redo pointer that it leaves.

    All the while transactions fill new version pages and extend the page files. Both are restored.
    """
    plan.standbys, plan.unshimmed, plan.patience = 1, ["n1", "n2"], plan.patience + plan.seconds
    plan.settings = [*NO_OWN_CHECKPOINTS, "cache_size=2GiB", "log_limit=64GiB", "log_buffer=128MiB"]
    plan.settings += [
        "failover_timeout=30s",
        "n2.redo_distance=256MiB",
    ]  # Only the primary keeps all its log.
    with local_trial(plan) as (trial, driver), trial.clients() as clients:
        moves = (trial.nodes[driver.primary()], "SELECT sum(moves) FROM background")
        trial.observer.until(lambda _: value(*moves) > 0, plan.patience)
        before, moves_before, began = primary_facts(trial), value(*moves), time.monotonic()
        rate = max(int(before["data_bytes"] / plan.seconds), MIB)
        spread = ["--checkpoint-spread", f"{plan.seconds:.0f}s", "--max-rate", f"{rate}B/s"]
        backup = driver.pool.submit(trial.shard.require, "backup", "create", *spread)
        grown = extend_page_files(trial, before, backup)
        backup.result()
        seconds, after, transactions = (
            time.monotonic() - began,
            primary_facts(trial),
            value(*moves) - moves_before,
        )
        trial.shard.require("backup", "create")
        expect(trial, position(after["redo_lsn"]) >= position(before["saved_lsn"]), "the checkpoint finishes")
        expect(trial, grown > 0, "the page files grow during the backup")
        clients.stop()
        figures = {"backup: seconds": seconds, "backup: transactions": transactions}
        figures["backup: transactions a second"] = transactions / seconds
        figures["backup: MiB of log"] = (position(after["saved_lsn"]) - position(before["saved_lsn"])) / MIB
        figures["backup: MiB of new pages"] = grown / MIB
        report(trial, figures)
        trial.await_replay()
        Backups(trial.restorer, clients, plan.seed).restore_what_is_new()
    return conclude(plan.folder)


def orphans(plan: Plan, rewinds: int) -> Verdict:
    """Orphans litter the primary's folder from before it is deposed until it serves again.

    Its archiver is in mid-upload and its cache is reading ahead when it learns that it was deposed.
    """
    plan.settings = ["log_limit=1GiB"]
    with local_trial(plan) as (trial, driver), trial.clients():
        for number in range(rewinds):
            trial.steps.begin(f"rewind {number + 1}")
            old = trial.await_whole()["primary"]
            with littering(driver.machines.disks[old].data, plan.seed + number, 6) as operations:
                depose_while_busy(driver, old, killed=number % 2 == 1)
                driver.recover()
            rejoin = trial.await_whole()["nodes"][old]["last_rejoin"]
            expect(
                trial,
                rejoin and rejoin["method"] == "rewind" and rejoin["bytes_copied"],
                f"copying: {rejoin}",
            )
            report(trial, {"orphans: file operations": sum(operations)})
            driver.compare()
    return conclude(plan.folder)


def depose_while_busy(driver: Driver, old: str, killed: bool) -> None:
    disk, connection = driver.machines.disks[old], driver.prepare_write(old)
    disk["repository_hangs"] = 1
    driver.write(driver.prepare_write(old), bulk=False).result()
    # The bulk write may wait for a client's row lock, which the cut leaves held. This one needs none, and
    # never commits.
    doomed = connect(driver.conninfos[old])
    doomed.execute("BEGIN")
    doomed.execute("INSERT INTO ballast VALUES (0, 0, '')")
    time.sleep(1)
    # Without etcd nobody is elected, so the primary has all the time it needs to run ahead.
    driver.cut(driver.names, ["etcd"], both_ways=True)
    driver.cut([old], driver.others(old), both_ways=True)
    driver.write(connection, bulk=True, seconds=driver.shard.patience, repads=True)
    rows = f"SELECT -n, 0, repeat(md5(n::text), 32) FROM generate_series(1, {BALLAST_ROWS}) AS n"
    doomed.pgconn.send_query(f"INSERT INTO ballast {rows}".encode())
    await_quiet_log(driver, old)
    if killed:
        driver.machines.lose_power(driver.rng, old)
    driver.machines.links.mend([(name, "etcd") for name in driver.others(old)])
    if not driver.await_new_primary(old, driver.shard.patience):
        raise Stuck(f"nobody took over from {old}")
    doomed.close()
    disk["bytes_per_second"] = 20_000_000
    bring_back(driver, old)
    driver.await_serving(old, 3)


def await_quiet_log(driver: Driver, name: str) -> None:
    ends: list[str] = []
    while len(ends) < 4 or len(set(ends[-4:])) > 1:
        if sample := driver.observer.until(bool, driver.shard.patience):
            ends.append(sample["nodes"][name]["flushed_lsn"])


def dirty_pages(plan: Plan, pages: int) -> Verdict:
    """Writers dirty every page between two checkpoints, and again while the second one runs.

    The cache holds an eighth of them, and the disk writes slower than they are dirtied.
    """
    cache, rows = max(pages * 8192 // 8, 16 * MIB), pages * ROWS_A_PAGE
    plan.standbys, plan.patience = int(pages <= 200_000), plan.patience + pages / 1000
    plan.settings = [f"cache_size={cache // MIB}MiB", "redo_distance=1GiB", "redo_time=1h", "log_limit=4GiB"]
    plan.settings += ["failover_timeout=30s", "log_buffer=128MiB"]
    with local_trial(plan) as (trial, driver), ThreadPoolExecutor(WRITERS + 1) as pool:
        machines, primary = driver.machines, driver.primary()
        for disk in machines.disks.values():
            disk["journaling"] = 0

        def share(writer: int, statement: str) -> float:
            """Gives the longest that a statement took."""
            longest, step = 0.0, 250 * ROWS_A_PAGE
            with contextlib.closing(connect(trial.nodes[primary])) as connection:
                connection.execute(f"SET statement_timeout = {plan.patience * 1000:.0f}")
                for first in range(rows * writer // WRITERS, end := rows * (writer + 1) // WRITERS, step):
                    began = time.monotonic()
                    connection.execute(statement.format(first=first, last=min(first + step, end) - 1))
                    longest = max(longest, time.monotonic() - began)
            return longest

        def everywhere(statement: str) -> float:
            return max(pool.map(share, range(WRITERS), [statement] * WRITERS, timeout=plan.patience))

        def checkpoint() -> None:
            trial.shard.require("backup", "create", "--incremental", "--checkpoint-spread", "1s")

        with trial.on_primary() as connection:
            connection.execute("CREATE TABLE wide (n integer PRIMARY KEY, marks integer, padding text)")
        empty = primary_facts(trial)["data_bytes"]
        everywhere(
            f"INSERT INTO wide SELECT n, 0, repeat(md5(n::text), {ROW_BYTES // 32}) "
            "FROM generate_series({first}, {last}) AS n"
        )
        # The load needed the nodes' own checkpoints, but now one would take a share of the pages.
        peak = max(peak_memory(machines.process(name).pid) for name in machines.names)
        machines.kill(*machines.names)
        for name in machines.names:
            machines.settings[name] += [*NO_OWN_CHECKPOINTS, "log_limit=64GiB"]
        driver.recover()
        primary = driver.primary()
        checkpoint()
        before = primary_facts(trial)
        expect(trial, before["data_bytes"] - empty >= pages * 8192, "the table has as many pages as asked")
        for disk in machines.disks.values():
            disk["bytes_per_second"] = 200_000_000
        mark = "UPDATE wide SET marks = marks + 1 WHERE n BETWEEN {first} AND {last}"
        mark += f" AND n % {ROWS_A_PAGE} = 0"
        with trial.clients():
            began, longest = time.monotonic(), everywhere(mark)
            expect(
                trial, primary_facts(trial)["redo_lsn"] == before["redo_lsn"], "one checkpoint has them all"
            )
            checkpointing = pool.submit(checkpoint)
            longest = max(longest, everywhere(mark))
            checkpointing.result()
        expect(trial, primary_facts(trial)["redo_lsn"] != before["redo_lsn"], "the checkpoint finishes")
        peak = max(peak, *(peak_memory(machines.process(name).pid) for name in machines.names))
        expect(trial, peak <= cache + 1024 * MIB, f"memory stays within the cache and 1 GiB, but was {peak}")
        figures = {
            "dirty: pages a checkpoint": pages,
            "dirty: seconds for two passes": time.monotonic() - began,
        }
        figures |= {"dirty: longest statement, ms": longest * 1000}
        report(trial, figures | {"dirty: cache, MiB": cache / MIB, "dirty: peak memory, MiB": peak / MIB})
        machines.kill(*machines.names)
        driver.recover()
        for conninfo in trial.nodes.values():
            expect(trial, value(conninfo, "SELECT sum(marks) FROM wide") == 2 * pages, "every mark survives")
    return conclude(plan.folder)


def report(trial: Trial, figures: dict[str, float]) -> None:
    trial.shard.recorder.add("figures", **{name: round(figure) for name, figure in figures.items()})
