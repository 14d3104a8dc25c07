"""Writers and readers. They know only the nodes' conninfos, and record all that they get back."""

import contextlib
import itertools
import multiprocessing
import os
import random
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg

from . import ledger
from .keyless import PAYERS, KeylessPayer
from .record import Event, Recorder

Connection = psycopg.Connection[Any]

# With these, a request that held the commit has surely not committed.
REFUSALS = ("23", "25006", "40001", "40P01", "53100", "55P03", "57014")
UNIQUE_VIOLATION = "23505"
WRITER_PROCESSES = 2


def connect(conninfo: str, **options: Any) -> Connection:
    return psycopg.connect(conninfo, autocommit=True, connect_timeout=2, **options)


class Watchdog:
    """Hangs up on a server that has stopped answering, which no driver setting does."""

    def __init__(self) -> None:
        self._deadlines: dict[socket.socket, float] = {}
        threading.Thread(target=self._watch, daemon=True).start()

    @contextlib.contextmanager
    def limit(self, connection: Connection, seconds: float) -> Iterator[None]:
        with socket.socket(fileno=os.dup(connection.fileno())) as link:
            self._deadlines[link] = time.monotonic() + seconds
            try:
                yield
            finally:
                del self._deadlines[link]

    def _watch(self) -> None:
        while True:
            time.sleep(0.1)
            for link, deadline in self._deadlines.copy().items():
                if time.monotonic() > deadline:
                    with contextlib.suppress(OSError):
                        link.shutdown(socket.SHUT_RDWR)


def describe(error: psycopg.Error) -> Event:
    return {"sqlstate": error.sqlstate, "error": str(error)[:300]}


class Writer:
    def __init__(self, client: int, seed: int, recorder: Recorder, watchdog: Watchdog) -> None:
        self.client, self.recorder, self.watchdog = client, recorder, watchdog
        self.rng = random.Random(f"{seed} writer {client}")
        self._serials = itertools.count(1)

    def next_transfer(self) -> Event:
        return ledger.random_transfer(self.rng, self.client, next(self._serials))

    def send(self, connection: Connection, write: Event, seconds: float, at_once: bool = False) -> Event:
        write |= {"node": connection.info.port, "seen": [], "outcome": "refused", "began": time.monotonic()}
        try:
            with self.watchdog.limit(connection, seconds):
                (self._at_once if at_once else self._step_by_step)(connection, write)
        except psycopg.Error as error:
            write |= describe(error)
            if (error.sqlstate or "").startswith(REFUSALS):
                write["outcome"] = "refused"
            connection.close()
        return self.recorder.add("write", **write)

    def _accounts(self, write: Event) -> list[int]:
        others = sorted([write["payer"], write["payee"]])
        return others[::-1] if self.rng.random() < 0.1 else others  # Sometimes invite a deadlock.

    def _at_once(self, connection: Connection, write: Event) -> None:
        """One message, so that it commits on a primary that holds back every answer."""
        cursor = psycopg.ClientCursor(connection)
        statements = [cursor.mogrify(*ledger.account_update(write, self.client)), *ledger.plain_extras(write)]
        statements += [cursor.mogrify(*ledger.account_update(write, each)) for each in self._accounts(write)]
        statements.append(cursor.mogrify(*ledger.entry_insert(write)))
        write["outcome"] = "unknown"
        cursor.execute("; ".join(statements))
        write["outcome"] = "acknowledged"
        while True:
            for row in cursor.fetchall() if cursor.description else []:
                if len(row) == 1:
                    write["ticket"] = row[0]
                else:
                    write["seen"].append(row)
            if not cursor.nextset():
                return

    def _step_by_step(self, connection: Connection, write: Event) -> None:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ" if self.rng.random() < 0.05 else "BEGIN")
        write["seen"] += connection.execute(*ledger.account_update(write, self.client))
        self._extras(connection, write)
        for account in self._accounts(write):
            write["seen"] += connection.execute(*ledger.account_update(write, account))
        if self.rng.random() < 0.1:
            connection.execute("SAVEPOINT undone")
            connection.execute(*ledger.account_update(write, write["payer"]))
            connection.execute(ledger.stray_insert(-write["id"], self.client))
            connection.execute("ROLLBACK TO undone")
        if self.rng.random() < 0.1:
            connection.execute("SAVEPOINT kept")
        [(write["ticket"],)] = connection.execute(*ledger.entry_insert(write))
        if self.rng.random() < 0.05:
            connection.execute("ROLLBACK")
            return
        write["outcome"] = "unknown"
        connection.execute("COMMIT")
        write["outcome"] = "acknowledged"

    def _extras(self, connection: Connection, write: Event) -> None:
        for statement in ledger.plain_extras(write):
            connection.execute(statement, prepare=False)
        if "document" in write:
            connection.execute(
                """INSERT INTO documents VALUES (%s, %s, %s, %b) ON CONFLICT (client, slot)
                   DO UPDATE SET entry = excluded.entry, body = excluded.body""",
                [self.client, write["document"]["slot"], write["id"], ledger.document_body(write)],
            )
        if "batch" in write:
            connection.execute("DELETE FROM batches WHERE client = %s", [self.client])
            with connection.cursor().copy("COPY batches FROM STDIN") as copy:
                rows = range(1, write["batch"] + 1)
                copy.write("".join(f"{self.client}\t{write['id']}\t{n}\t{'x' * (n % 90)}\n" for n in rows))

    def limit_statements(self, connection: Connection, seconds: float) -> None:
        """A commit that times out must not then be reported as done, nor as undone."""
        with contextlib.suppress(psycopg.OperationalError), self.watchdog.limit(connection, seconds):
            connection.execute(f"SET statement_timeout = {self.rng.choice([50, 300])}")

    def ask_whether_it_exists(self, connection: Connection, entry: int, seconds: float) -> None:
        """As a payer who retries: a duplicate key, or a count, is a promise that the payment is there."""
        try:
            with self.watchdog.limit(connection, seconds):
                connection.execute("BEGIN")
                if self.rng.random() < 0.5:
                    connection.execute(ledger.stray_insert(entry, self.client))
                elif connection.execute(ledger.TOUCH_ENTRY, [entry]).rowcount:
                    self.recorder.add("duplicate", id=entry)
                connection.execute("ROLLBACK")
        except psycopg.Error as error:
            if error.sqlstate == UNIQUE_VIOLATION:
                self.recorder.add("duplicate", id=entry)
            connection.close()


class Reader:
    def __init__(self, node: str, seed: int, recorder: Recorder, watchdog: Watchdog) -> None:
        self.node, self.recorder, self.watchdog = node, recorder, watchdog
        self.rng = random.Random(f"{seed} reader {node}")

    def read(self, connection: Connection, seconds: float) -> None:
        self._record(connection, seconds, self._sample)

    def audit(self, connection: Connection, seconds: float, **facts: Any) -> None:
        """Everything, on a node whose ledger no longer changes."""
        self._record(connection, seconds, self._everything, audit=True, **facts)

    def read_after_writing(self, connection: Connection, seconds: float, pause: Callable[[], object]) -> None:
        self._record(connection, seconds, self._sample, pause)

    def _record(
        self,
        connection: Connection,
        seconds: float,
        ask: Callable[..., None],
        pause: Callable[[], object] | None = None,
        **facts: Any,
    ) -> None:
        """Keeps the answers that came, also when a later query fails."""
        read: Event = {"node": self.node, "answers": [], "began": time.monotonic(), **facts}
        try:
            with self.watchdog.limit(connection, seconds):
                [(in_recovery,)] = connection.execute("SELECT pg_is_in_recovery()")
                read["primary"] = not in_recovery
                if read["primary"] and "audit" not in facts and self.rng.random() < 0.01:
                    pause = pause or (lambda: time.sleep(self.rng.uniform(0, seconds / 2)))
                if read["primary"] and pause:
                    self._read_after_writing(connection, read, pause)
                else:
                    ask(connection, read["answers"])
        except psycopg.Error as error:
            read |= describe(error)
            connection.close()
        self.recorder.add("read", **read)

    def _read_after_writing(self, connection: Connection, read: Event, pause: Callable[[], object]) -> None:
        """No commit proves this answer, and the node may be deposed in the pause."""
        connection.execute("BEGIN READ WRITE; INSERT INTO movements VALUES (0)")
        pause()
        read["began"] = time.monotonic()
        read["answers"].append(self._ask(connection, "head"))
        connection.execute("ROLLBACK")

    def _ask(self, connection: Connection, name: str, *arguments: int) -> list[Any]:
        return [name, arguments, connection.execute(ledger.QUERIES[name], arguments).fetchall()]

    def _side_table(self, connection: Connection, client: int) -> list[Any] | None:
        try:
            rows = connection.execute(ledger.head_with_side_table(client), prepare=False).fetchall()
        except psycopg.errors.UndefinedTable:
            return None
        return [["head", [], [row[:4] for row in rows]], ["side", [client], [rows[0][4:]]]]

    def _sample(self, connection: Connection, answers: list[Any]) -> None:
        rng, kind = self.rng, self.rng.random()
        if kind < 0.6:
            answers.append(self._ask(connection, "head"))
            return
        if kind < 0.7:
            answers += self._side_table(connection, rng.randrange(ledger.CLIENTS)) or []
            return
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        answers.append(self._ask(connection, "head"))
        client, version, _, latest = answers[0][2][rng.randrange(ledger.CLIENTS)]
        if rng.random() < 0.02:
            time.sleep(rng.random())  # Clean-up must leave this snapshot's rows alone.
        questions = [("recent", client, version - 5), ("accounts", rng.randrange(ledger.ACCOUNTS))]
        questions += [("by_latest", latest or -1), ("batch", client), ("documents", client), ("head",)]
        for question in rng.sample(questions, 3):
            answers.append(self._ask(connection, *question))
        if rng.random() < 0.05:
            answers.append(self._ask(connection, rng.choice(ledger.TOTALS)))
        connection.execute("COMMIT")

    def _everything(self, connection: Connection, answers: list[Any]) -> None:
        answers += [self._ask(connection, name) for name in ["head", *ledger.TOTALS]]
        for client, version, _, latest in answers[0][2][: ledger.CLIENTS]:
            answers += [self._ask(connection, name, client) for name in ("batch", "documents")]
            answers.append(self._ask(connection, "recent", client, version - 50))
            answers.append(self._ask(connection, "by_latest", latest or -1))
            answers += (self._side_table(connection, client) or [["side", [client], None]])[-1:]


class Migrator:
    def __init__(self, seed: int, recorder: Recorder, watchdog: Watchdog) -> None:
        self.recorder, self.watchdog = recorder, watchdog
        self.rng = random.Random(f"{seed} migrator")

    def migrate(self, connection: Connection, seconds: float) -> None:
        migration: Event = {"node": connection.info.port}
        try:
            for statement in self.rng.choice(ledger.MIGRATIONS):
                with self.watchdog.limit(connection, seconds):
                    connection.execute(statement, prepare=False)
        except psycopg.Error as error:
            migration |= describe(error)
            connection.close()
        self.recorder.add("migration", **migration)


class Load:
    """The clients' processes, and pgbench beside them."""

    def __init__(
        self, folder: Path, nodes: dict[str, str], gateway: str, seed: int, patience: float, rate: int
    ) -> None:
        self.gateway = gateway  # Its conninfo, if there is one.
        self.folder, self.nodes, self.seed, self.patience, self.rate = folder, nodes, seed, patience, rate
        context = multiprocessing.get_context("spawn")
        self.stopping, self.resting = context.Event(), context.Event()
        self.in_flight = context.RawArray("q", ledger.BULK_CLIENTS.start)  # Each writer's entry, or 0.
        self.paying = context.RawArray("b", PAYERS)
        self._resters: list[None] = []
        count = WRITER_PROCESSES + (2 if gateway else 1)
        parts = [context.Process(target=self._run, args=(part,)) for part in range(count)]
        for process in parts:
            process.start()
        self._processes = parts

    def stop(self) -> None:
        self.stopping.set()
        for process in self._processes:
            process.join()
        if any(process.exitcode for process in self._processes):
            raise RuntimeError("a client process failed, so the record is not whole")

    @contextlib.contextmanager
    def at_rest(self) -> Iterator[None]:
        """While no transfer is under way, the record says exactly what a restore must hold."""
        self._resters.append(None)
        self.resting.set()
        deadline = time.monotonic() + self.patience
        time.sleep(0.05)
        while any([*self.in_flight, *self.paying]) and time.monotonic() < deadline:
            time.sleep(0.01)
        try:
            yield
        finally:
            self._resters.pop()
            if not self._resters:
                self.resting.clear()

    def _run(self, part: int) -> None:
        threading.excepthook = lambda failure: (threading.__excepthook__(failure), os._exit(1))
        recorder, watchdog = Recorder(self.folder), Watchdog()
        jobs: list[tuple[Callable[..., None], Any]]
        if part < WRITER_PROCESSES:
            clients = range(part, len(self.in_flight), WRITER_PROCESSES)
            jobs = [(self._write, Writer(client, self.seed, recorder, watchdog)) for client in clients]
        elif part > WRITER_PROCESSES:
            jobs = [(self._pay_without_keys, KeylessPayer(payer, recorder)) for payer in range(PAYERS)]
        else:
            jobs = [(self._read, Reader(node, self.seed, recorder, watchdog)) for node in self.nodes]
            jobs += [(self._migrate, Migrator(self.seed, recorder, watchdog))]
            jobs += [(self._background, random.Random(self.seed))] if self.rate else []
        threads = [threading.Thread(target=job, args=(actor,)) for job, actor in jobs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def _goes_on(self, pause: float) -> bool:
        time.sleep(pause)
        parent = multiprocessing.parent_process()
        return not self.stopping.is_set() and parent is not None and parent.is_alive()

    def _connections(self, conninfo: Callable[[], str], **options: str) -> Iterator[Connection]:
        while self._goes_on(0.03):
            try:
                connection = connect(conninfo(), **options)
            except psycopg.OperationalError:
                continue
            with contextlib.closing(connection):
                yield connection

    def _write(self, writer: Writer) -> None:
        """Takes any node that says it is the primary, so that a deposed one gets writes too."""
        rng, nodes, favourite = writer.rng, itertools.cycle(self.nodes), []

        def choose() -> str:
            favourite.append(favourite.pop() if favourite and rng.random() < 0.5 else next(nodes))
            del favourite[:-1]
            return self.nodes[favourite[0]]

        for connection in self._connections(choose, target_session_attrs="read-write"):
            if rng.random() < 0.3:
                writer.limit_statements(connection, self.patience)
            while not connection.closed and self._goes_on(rng.expovariate(100)):
                if self.resting.is_set():
                    continue
                if rng.random() < 0.01 and (rival := rng.choice(self.in_flight)):
                    writer.ask_whether_it_exists(connection, rival, self.patience)
                    continue
                write = writer.next_transfer() | ledger.random_extras(rng)
                at_once = rng.random() < 0.7 and not {"document", "batch"} & write.keys()
                self.in_flight[writer.client] = write["id"]
                writer.send(connection, write, self.patience, at_once)
                self.in_flight[writer.client] = 0

    def _pay_without_keys(self, payer: KeylessPayer) -> None:
        rng = random.Random(f"{self.seed} payer {payer.payer}")
        for connection in self._connections(lambda: self.gateway):
            logged_in = time.monotonic()
            while not connection.closed and self._goes_on(rng.expovariate(200)):
                if not self.resting.is_set():
                    self.paying[payer.payer] = 1
                    payer.pay(connection, logged_in)
                    self.paying[payer.payer] = 0

    def _read(self, reader: Reader) -> None:
        for connection in self._connections(lambda: self.nodes[reader.node]):
            while not connection.closed and self._goes_on(reader.rng.expovariate(40)):
                reader.read(connection, self.patience)

    def _migrate(self, migrator: Migrator) -> None:
        nodes = itertools.cycle(self.nodes)
        for connection in self._connections(
            lambda: self.nodes[next(nodes)], target_session_attrs="read-write"
        ):
            while not connection.closed and self._goes_on(migrator.rng.uniform(0, 2)):
                if not self.resting.is_set():
                    migrator.migrate(connection, self.patience)

    def _background(self, rng: random.Random) -> None:
        script = self.folder / "background.sql"
        script.write_text(ledger.BACKGROUND_SCRIPT)
        command = [pgbench(), "-n", "-Mprepared", f"-R{self.rate}", "-L1000", "-T3600", f"-f{script}"]
        command += [f"-c{4 + self.rate // 300}", f"-j{1 + self.rate // 8000}"]
        while self._goes_on(0.05):
            if self.resting.is_set():
                continue
            conninfo = rng.choice(list(self.nodes.values())) + " target_session_attrs=read-write"
            quiet: Any = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            with subprocess.Popen([*command, conninfo + " connect_timeout=2"], **quiet) as process:
                while process.poll() is None and self._goes_on(0.02) and not self.resting.is_set():
                    pass
                process.send_signal(signal.SIGKILL)


def pgbench() -> str:
    folders = [Path(os.environ.get("TIDELINE_PG_BIN", "/")), *Path("/usr/lib/postgresql").glob("*/bin")]
    return next((str(folder / "pgbench") for folder in folders if (folder / "pgbench").exists()), "pgbench")
