"""Sends one statement to two servers, and records where their answers differ."""

import math
import re
import select
import struct
from collections import Counter
from dataclasses import dataclass, field

from psycopg import pq

Field = pq.DiagnosticField
Status = pq.ExecStatus
FLOAT_LAYOUTS = {700: ">f", 701: ">d"}  # By the oid of the type.
FIRST_USER_OID = 16384  # From here on, each server numbers types in its own way.


@dataclass
class Statement:
    text: str
    ordered: bool = True  # False when SQL leaves the order of rows open.
    parameters: list | None = None  # As text, with their types left to the server.
    binary: bool = False
    copy_data: bytes = b""
    mistyped_time: bool = False


@dataclass
class Answer:
    state: str = "00000"
    tag: bytes = b""
    columns: list = field(default_factory=list)
    rows: list = field(default_factory=list)
    transaction: int = 0
    message: str = field(default="", compare=False)


def cell(result, row, column):
    """The sign bit of a binary NaN means nothing, and follows the compiler's order of operands."""
    value, layout = result.get_value(row, column), FLOAT_LAYOUTS.get(result.ftype(column))
    if value and layout and result.fformat(column) and math.isnan(*struct.unpack(layout, value)):
        return b"NaN"
    return value


class Peer:
    def __init__(self, conninfo):
        self.connection = pq.PGconn.connect(conninfo.encode())
        assert self.connection.status == pq.ConnStatus.OK, self.connection.error_message
        self.connection.notice_handler = lambda notice: None

    def send(self, statement):
        if statement.parameters is None and not statement.binary:
            self.connection.send_query(statement.text.encode())
        else:
            values = [None if value is None else value.encode() for value in statement.parameters or []]
            self.connection.send_query_params(statement.text.encode(), values, result_format=statement.binary)

    def finished(self, patience_s=0):
        if self.connection.is_busy():
            select.select([self.connection.socket], [], [], patience_s)
        self.connection.consume_input()
        return not self.connection.is_busy()

    def receive(self, statement):
        answer = Answer()
        while result := self.connection.get_result():
            if result.status == Status.COPY_IN:
                # In two pieces, so that lines and characters get split.
                middle = len(statement.copy_data) // 2
                for piece in filter(None, (statement.copy_data[:middle], statement.copy_data[middle:])):
                    self.connection.put_copy_data(piece)
                self.connection.put_copy_end()
            elif result.status == Status.COPY_OUT:
                pieces = iter(lambda: bytes(self.connection.get_copy_data(0)[1]), b"")
                answer.rows.append(b"".join(pieces))
            elif result.status == Status.FATAL_ERROR:
                state = result.error_field(Field.SQLSTATE)
                assert state, f"{result.error_message.decode()} at: {statement}"
                # PostgreSQL may quote half a character.
                message = result.error_field(Field.MESSAGE_PRIMARY).decode(errors="replace")
                answer = Answer(state.decode(), message=message)
            else:
                width = range(result.nfields)
                answer.tag = result.command_status
                # PostgreSQL reports the modifier of whichever branch its planner kept.
                branches = "CASE" in statement.text or "coalesce" in statement.text
                answer.columns += [
                    (result.fname(i), min(result.ftype(i), FIRST_USER_OID), branches or result.fmod(i))
                    for i in width
                ]
                answer.rows += [[cell(result, row, i) for i in width] for row in range(result.ntuples)]
        if not statement.ordered:
            answer.rows.sort(key=repr)
        answer.transaction = self.connection.transaction_status
        return answer

    def run(self, statement):
        statement = Statement(statement) if isinstance(statement, str) else statement
        self.send(statement)
        return self.receive(statement)


@dataclass
class Tally:
    states: Counter = field(default_factory=Counter)  # PostgreSQL's.
    refusals: Counter = field(default_factory=Counter)  # Our 0A000s where PostgreSQL says otherwise.
    differences: list = field(default_factory=list)

    def record(self, what, ours, theirs):
        self.states[theirs.state] += 1
        if ours == theirs:
            return True
        if getattr(what, "mistyped_time", False) and ours.state.startswith("22"):
            self.refusals["a mistyped time that PostgreSQL reads or refuses in another way"] += 1
        elif theirs.state == "22P02" and "ordering operator for type json" in ours.message:
            self.refusals[
                "greatest() of json, which PostgreSQL refuses only after reading the parameters"
            ] += 1
        elif ours.state == "0A000":
            self.refusals[re.sub(r'".*"', '"..."', ours.message)] += 1
        else:
            self.differences.append(
                f"{what}\n  Tideline:   {brief(ours, theirs)}\n  PostgreSQL: {brief(theirs, ours)}"
            )
        return False

    def __iadd__(self, other):
        self.states += other.states
        self.refusals += other.refusals
        self.differences += other.differences
        return self


def brief(answer, other):
    if answer.state != "00000":
        return f"{answer.state} {answer.message}"
    if answer.columns != other.columns and other.state == "00000":
        return answer.columns
    rows = [row for row in answer.rows if row not in other.rows] or answer.rows
    return f"{answer.tag} {rows}"[:600]


class Pair:
    def __init__(self, tideline, postgres):
        self.ours, self.theirs, self.tally = Peer(tideline), Peer(postgres), Tally()
        # As in Tideline, planning then ignores the values of parameters, and so their errors.
        self.theirs.run("SET plan_cache_mode = force_generic_plan")

    def check(self, statement):
        """Whether both gave the same answer."""
        return self.tally.record(statement, self.ours.run(statement), self.theirs.run(statement))
