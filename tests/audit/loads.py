"""Background loads, from pgbench. The record holds how many of their transactions were acknowledged."""

import re
import subprocess
from dataclasses import dataclass
from pathlib import Path
from threading import Event

import psycopg

from .clients import IMPATIENT, RECEIPTS
from .record import Record, Tally

ACCOUNTS = 1_000_000


@dataclass
class Load:
    name: str
    clients: int
    flags: list[str]
    count_query: str

    def press(self, record: Record, stop: Event, conninfos: dict[str, str]) -> None:
        """pgbench ends with its connections, so it is started again and again."""
        tally = record.tallies[self.name] = Tally()
        command = ["pgbench", "-n", "-M", "prepared", "-P", "1", "-c", str(self.clients), *self.flags]
        while not stop.wait(0.05):
            done = subprocess.run(
                [*command, f"{conninfos['primary']} {IMPATIENT}"], capture_output=True, text=True
            )
            if processed := re.search(r"actually processed: (\d+)", done.stdout):
                tally.acknowledged += int(processed[1])
                tally.in_doubt += self.clients if done.returncode else 0
            tally.rates += map(int, re.findall(r"progress: \S+ s, (\d+)", done.stderr))


def bulk(clients: int, rows: int) -> Load:
    """Transfers between wide rows, flat out."""
    flags = ["-T", "5", "-j", "2", f"-Drows={rows}", "-f", str(Path(__file__).with_name("bulk.sql"))]
    return Load("bulk", clients, flags, "SELECT sum(moves) FROM bulk")


def receipts(db: psycopg.Connection, rate: int) -> Load:
    """Makes the tables of the benchmark's heaviest workload."""
    db.execute((RECEIPTS / "setup.sql").read_text().replace(":accounts", str(ACCOUNTS)))
    flags = ["-T", "15", "-j", "4", "-R", str(rate), f"-Daccounts={ACCOUNTS}", f"-f{RECEIPTS}/load.sql"]
    return Load("receipts", 128, flags, "SELECT count(*) FROM transfers")
